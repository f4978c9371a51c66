# One writer's flood of tiny changes ended a node of 256 MB

**Found by** a tester.

**How it showed.** One default writer put 30 million changes of a few bytes into 40,000 partitions. In two floods of five a node ended with `OutOfMemoryError`. Its live heap had been 140 to 192 MB.

**Cause.** A window ends by its bytes in the log, and tiny changes in many partitions are a run each, with a row of 56 bytes in memory. Each replica had its rows in one array with as much
spare room again, and copied it whole to grow or shrink.

**Fix.** The rows lie in blocks of 128, with no spare room and no copy. In one run of the same flood the live heaps were 82 to 124 MB, and all nodes lived.
The rows were [counted against the heap later](receipts-and-rows-ended-nodes.md).

**Cost.** One more lookup for each row that is read.

**Test.** `RunBufferTest`.
With the old buffer it fails: a run takes 209 bytes, where 70 are allowed.
