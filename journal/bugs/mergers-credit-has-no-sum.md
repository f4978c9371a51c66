# The credit of hundreds of mergers ended nodes

**Found by** a tester, and a review of [the fix before](slow-readers-of-many-feeds.md).

**How it showed.** Nodes with heaps of 256 MB ended with `OutOfMemoryError`: under 600 feeds with live readers while half the shards had no majority, and under 300 slow readers of a table each.
The fixer's one run of each repeated the second. In the first a node's mergers held 196 MiB, but it survived.

**Cause.** Each merger gave its shards 1 MiB of credit or more, and each shard could overdraw by 64 KiB. Only flows with a waiting page were counted. A merger that opens, or waits for a shard, has none.

**Fix.** Full credit is claimed from a sixth of the heap (`ReadAhead`). A merger that finds no room starts lean, with 64 KiB, and is widened when there is room. A shard overdraws by no more than the credit that it
has had, so larger entries take turns. Quiet mergers keep credit that is not counted; if they then hold over a fifth of the heap, the newest end with `UNAVAILABLE` and their readers resume.
Neither of the tester's cases ends a node now.

**Cost.** A lean merger reads in smaller steps, and an entry larger than its credit takes one more round trip. A node with 1 GB starts about 85 mergers a second with full credit. No format changed.
Tidewell's 60 teams at a fifth of the rate, with three nodes of 1 GB and their clients on four cores, had a p99 wait of 84, 66 and 45 ms, against 45, 53 and 41 ms on a recent build without the fix. Those runs are too noisy to rule out a cost.

**Open.** Lean credit has no sum. 1,500 slow readers of a feed each held 206 MiB in the simulation, about 140 KiB each, while a node admits a subscription for each 32 KiB of heap.
Smaller credit would slow every node with thousands of streams, and there was no time to measure that.

**Test.** `SlowReadersTest`, now sampled every millisecond, on heaps of 64 MiB. Mergers and rings of 80 slow readers hold about 43 MiB; with a quarter of the heap for claims they just missed the test's 48.
A burst beside a stalled shard held 145 MiB with claims alone, and 28 MiB once mergers were ended. That test bounds only the stall: its 300 readers held 53 MiB as they caught up slowly, which is the open part.
`readersOfOverAThousandFeedsKeepWithinTheHeap` is expected to fail.
