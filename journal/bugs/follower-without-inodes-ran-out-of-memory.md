# A follower that could not make a file kept every write in memory

**Found by** a tester.

**How it showed.** One node's file system had no inodes left. It ended with `OutOfMemoryError` after 630 MB of writes, and so did
each later start, since its journal had grown by as much.

**Cause.** Only a leader heeded seals that were backed up. A follower took entries for as long as its journal saved them, and without a
seal there was no checkpoint to free them.

**Fix.** `LogMemory` adds up the log that waits for overdue checkpoints on a node. Above an eighth of the heap, the followers concerned
report no more as saved, so their leaders stop within one window of flow control. Dropping the entries instead would have them sent
again without end. A node in that state deletes trimmed files early, as one whose journal is full does.

**Cost.** If two of three replicas are in that state, the shard's writes wait. A journal that an earlier release has already let grow
still needs a heap of its size for one start.

**Test.** `LogMemoryTest.aFollowerWhoseCheckpointsDoNotGetDoneStopsTakingEntriesUntilTheyDo`.
