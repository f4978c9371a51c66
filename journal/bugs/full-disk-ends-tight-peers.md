# Sound nodes with tight heaps end beside a full disk

**Found by** a review's follow-up on real nodes, for [another bug](full-disk-filled-the-heap.md). It is **open**.

**How it showed.** Three nodes with heaps of 256 MB took about 100,000 tiny changes a second into 400,000 partitions, and one disk was filled. After 14 million changes both sound nodes
ended with `OutOfMemoryError`. With that other fix, one did at the same count. The full node lived. A like flood without a full disk ended no node in 14.5 million changes, but some collections left over 220 MB.

**Cause.** Not shown. A leader keeps [up to a quarter of its heap](full-follower-filled-its-leaders-heap.md) in log for a stuck follower, which such a node may not have to spare. There was no time to try a fix.

**Test.** `testing/known-issues/cases/full-disk-ends-tight-peers.py`.
