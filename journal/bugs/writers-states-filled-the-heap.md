# Named writers' states ended small nodes, and again at each start

**Found by** two independent tests.

**How it showed.** With heaps of 256 MB, two or three nodes ran out of memory after about 75 states of 1 MiB. They could not start again, so the states could not be dropped.

**Cause.** The quotas for registers were for each shard, and blind to the heap. Each state was also held twice, in its register and in the shard's last checkpoint.

**Fix.** A leader admits states, erasures and trim notes against a sixteenth of the cluster's smallest heap each, counted over all of its node's shards. States of up to 4 KiB always fit, and sources have as much again. A large state now stays in the checkpoint's bytes, and moves to each new checkpoint. The quotas in the log are as they were, since replay judges by them.

Three nodes on which 0.7.0 had died with 74 states started on the same heaps with 88 MB in use, and all names were dropped.

**Cost.** A node of 256 MB takes 15 states of 1 MiB. Leaders that admit at the same moment can overshoot by a state each. Fences and the listings of latest values are not counted, since upkeep must not be refused.

**Test.** `NamedWritersTest.statesThatAreSavedAtOnceKeepToTheirShareOfTheSmallestHeap` and `statesThatWereStoredBeyondTheShareAreLoadedSavedAgainAndDropped`.
