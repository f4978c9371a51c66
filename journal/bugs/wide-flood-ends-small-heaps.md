# A flood into 400,000 partitions ended nodes with small heaps

**Found by** a review's follow-up on real nodes, for [another bug](full-disk-filled-the-heap.md).

**How it showed.** Three nodes with heaps of 256 MB took 150 MB of large values, and then about 100,000 tiny changes a second, into 400,000 partitions. In each of four runs, one to three
nodes ended with `OutOfMemoryError` after 13.9 to 14.1 million changes. Two runs had a full disk, and two had no fault. Without the large values, none had ended at 14.5 million.

**Cause.** To end a history file, its writer decoded the directories of all its windows and held them together: 48 bytes for each partition in each window. Four writers can do that at once.
Class histograms showed a level live heap of about 95 MB, with bursts of `Directory.Entry` of 20, 32 and 35 MB. Checking the open file at a start, summarizing it for a reader,
outlining a damaged file, looking for lost loans and bringing loans home held the same list.

**Fix.** `HistoryFile` goes through a file one directory at a time, and keeps only each window's `Extent`. All those steps share that. The files' bytes are the same.
The same flood then ran once, for all its 220 s and 22.9 million changes, and no node ended.

**Cost.** A window whose loans are brought home or checked has its directory read twice.

**Test.** `WideFileTest`, which fails with `OutOfMemoryError` without the fix. `FloodsTest` has a shorter flood of the kind on real nodes.
