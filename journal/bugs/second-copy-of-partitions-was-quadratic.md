# A second copy of many partitions read the table once for each

**Found by** an independent test.

**How it showed.** A source with 365 partitions was added again, and most were still "copying" minutes later.

**Cause.** Each partition's copy ends with a look for older rows, and each look read all latest values of the root's table.

**Fix.** The looks that wait for their turn share one scan.

**Test.** `SourceTruncationTest.aSecondCopyOfManyPartitionsDeletesJustTheRowsThatAreGone` holds the shared scan to its result. No test times it.
