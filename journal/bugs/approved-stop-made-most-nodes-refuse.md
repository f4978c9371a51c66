# An approved stop beside a cut made most nodes refuse clients

**Found by** an independent test on real processes.

**How it showed.** Node 3 was cut from nodes 0 to 2. After node 4 stopped, only node 5 served HTTP and Kafka.

**Cause.** A node sends all clients away once it reaches no majority of any one shard, and `safe-to-stop` looks only at the links among a shard's voters.

**Fix.** One replica that is in touch is enough to serve a shard: it has the pages, and passes writes on by a detour. So a node that reaches such a replica, and gets the leader's answer through it, keeps its clients. The doctor names the first cut.

**Cost.** A node that reaches only a replica which is itself cut off sends its clients away up to 1 s later.

**Test.** `ReachTest.mostServeThoughANodeStopsWhoseNeighbourIsCutFromTheOtherSet`.
