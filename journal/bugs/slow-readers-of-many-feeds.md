# Slow readers of many feeds ended a node

**Found by** a review of what [an earlier fix](mergers-hold-an-entry-of-each-shard.md) had left, and shown on a real node.

**How it showed.** 200 readers, each of a feed of its own, read 20 MB of history and took a page every 0.3 s. The only node, with a heap of 256 MB, ended with `OutOfMemoryError` within seconds.

**Cause.** Each flow and its merger fetch up to 3 MB ahead. A flow gave that up only if nothing was taken for a second, and nothing limited the sum.

**Fix.** The flows whose subscribers can take nothing share an eighth of the heap. Beyond it, those that have waited longest are closed, as stalled ones are.
The same node then served 200 such readers, and 600, for 50 s each.

**Cost.** Beyond that limit, what a closed flow had fetched is read again.

**Left.** A flow counts only once a page of it waits. What was fetched before the first page was not bounded for the node, and [ended nodes too](mergers-credit-has-no-sum.md). The readers above opened one after another.

**Test.** `SlowReadersTest`: sampled every 0.3 s, a node with a heap of 64 MiB held up to 240 MB before, and 35 MB after. Those samples missed the peaks: a review that sampled every millisecond saw 167 MiB in mergers with this fix. The test's first draft allowed half the heap, forgot the rings' own 16 MiB, and failed with the fix too.
