# Compacting large values ended one node after another

**Found by** an independent test. With 600 values of 8 MB and heaps of 256 MB, four nodes died within 14 s.

**Cause.** A merge kept a buffer of its largest block for every file, and a writer had four more.

**Fix.** A file's reader gives up large buffers as it moves on, the writer takes slices, and the workers of a heap take turns at rows of 2 MiB or more.

**Cost.** Such rows are copied one at a time on a node, each into new buffers.

**Tests.** `SnapshotScanTest.aMergeHoldsNoLargeValueOfTheFilesThatItHasLeft`.
