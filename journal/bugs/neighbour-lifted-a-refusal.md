# Another consumer on the host lifted the refusal of a Kafka offset beyond the end

**Found by** a tester. `kcat -o 50` was refused at an end of 10. The topic grew, somebody else read it with kcat, and the first command then skipped 40 records.

**Cause.** The stored refusal names a token, host and `client.id`, which programs share by default. Any sound offset from that name removed it.

**Fix.** Only a connection that has itself been refused removes it, by asking for a sound offset.

**Cost.** A consumer of that name that starts at exactly the refused offset is refused until it seeks elsewhere, even if it came by the offset rightly.

**What remains.** A name has one refusal for each partition, so a neighbour's own wrong offset replaces it.

**Test.** `ResumingTest.seekBeyondTheEndStaysAnErrorThoughAnotherClientOfTheSameNameReads`.
