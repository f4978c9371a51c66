# An idle link to a deaf node cost a second silence

**Found by** the CI.

**How it showed.** While one node heard nobody, a Kafka write waited 2 s.

**Cause.** A producer that the deaf node had sent away came to a node whose link to it was idle. That node began to ask for an echo only then, and waited 0.85 s more.

**Fix.** A node asks for an echo as soon as the other end says that it is in trouble.

**Cost.** One echo for each such word.

**Test.** `KafkaCutsTest.nobodyWaitsLong`, which a change of timing had made fail.
