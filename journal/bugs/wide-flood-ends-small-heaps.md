# A flood into 400,000 partitions ends nodes with small heaps

**Found by** a review's follow-up on real nodes, for [another bug](full-disk-filled-the-heap.md). It is **open**.

**How it showed.** Three nodes with heaps of 256 MB took 150 MB of large values, and then about 100,000 tiny changes a second, into 400,000 partitions. In each of three runs, one to three
nodes ended with `OutOfMemoryError` after 14.0 to 14.1 million changes. Two runs had a full disk, and one had no fault. Without the large values, none had ended at 14.5 million.

**Cause.** Not shown. The steady count points to a step that all shards reach together, such as the end of their first history files. There was no time to try a fix.

**Test.** `testing/known-issues/cases/wide-flood-ends-small-heaps.py`.
