# Two rival recoveries waited for each other for good

**Found by** the simulation, with seed 883001 and `--charged`, in `RivalHistories`.

**How it showed.** Node 3 was recovered alone, and nodes 0 to 2 later recovered shards 1 to 3 without it. As they met, node 3 lost power. The cluster followed node 3's catalog. Shards 1 and 2 never had a leader again, also after restarts.

**Cause.** After its restart, node 3's replica was its shard's only voter, and waited for every node with a later log. Those logs were of the overruled era, so they were set aside and answered nobody. They go once they have been compared with node 3's. But that refuses a comparison while it lacks a file of latest values, [or seems to](old-disk-stopped-a-recovered-cluster.md), until it has led. Without such a file the comparison ends the wait, so the first two tests that were tried passed.

**Fix.** An only voter does not wait for a replica of a later era that its node reports as set aside. It still waits for silent nodes, and for later logs of its own era.

**Cost.** None.

**Test.** `RivalLeaderTest.anOnlyVoterThatRestartsDoesNotWaitForReplicasThatItHasOverruled`.
