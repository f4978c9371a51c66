# Describing a declared Kafka group expelled its members

**Found by** an independent test on real processes.

**How it showed.** A tool with a right on `*` described a declared group on a secured cluster. Once in each session timeout the consumer lost its partitions. No release had it.

**Cause.** The coordinator keeps a group under its owner and name. Two fixes met: a declared group now stays without an owner, and tools may open any group. So the tool opened a second copy, which heard no heartbeats.

**Fix.** A group without an owner is kept as its namesake's, for every caller.

**Cost.** One more read when an admin uses an idle group.

**Test.** `KafkaSecurityTest.aToolThatDescribesADeclaredGroupSeesItsLiveMembers`.
