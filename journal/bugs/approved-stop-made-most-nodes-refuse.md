# An approved stop beside a cut makes most nodes refuse clients (open)

**Found by** an independent test on real processes.

**How it showed.** Node 3 was cut from nodes 0 to 2. After node 4 stopped, only node 5 served HTTP and Kafka.

**Cause.** A node sends all clients away once it reaches no majority of any one shard, and `safe-to-stop` looks only at the links among a shard's voters.

**Fix.** None yet, but the doctor now names the first cut. To try: turn away only the requests for that shard.

**Cost.** None.

**Test.** `ReachTest.mostServeThoughANodeStopsWhoseNeighbourIsCutFromTheOtherSet`, expected to fail.
