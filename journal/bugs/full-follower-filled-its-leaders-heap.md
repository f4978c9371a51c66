# One follower's full disk ran a sound leader out of memory

**Found by** a tester.

**How it showed.** With 24 shards and heaps of 512 MB, one node's disk filled. After about 1 GB of writes a sound node ended with
`OutOfMemoryError`.

**Cause.** A leader keeps up to 32 MiB of log for a follower that it can reach. That bound is for each shard, and one stuck node makes
all of its shards reach it together.

**Fix.** `LogMemory` holds the log that a node keeps before its checkpoints to a quarter of the heap. Above that, each shard keeps only
an equal share, and a follower that needed more gets the checkpoint.

**Cost.** On a small heap, followers that are far behind in many shards at once copy history instead of reading the log.

**Test.** `LogMemoryTest.aLeaderKeepsLogForAStuckFollowerOnlyAsFarAsItsHeapAllows`.
