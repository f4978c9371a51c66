# Rows that moved out of a detached partition were deleted from the live table

**Found by.** An independent test.

**How it showed.** A partition was detached, and its open rows were inserted into the root and deleted from it. 99 of 199 rows were missing for good.

**Cause.** The stream does not say whose partition a table is, so the detached table's deletes went to its former root until the next survey.

**Fix.** The checkpoint names the last transaction that wrote to each partition, until a survey's snapshot has seen it. If such a partition has left or was away, its root's other partitions are announced and copied.

**Cost.** Dropping or detaching a partition within about 3 s of a write to it, or during a pause, copies the whole root. A quiet one costs nothing.

**Test.** `PartitionsTest.rowsThatMoveOutOfADetachedPartitionStay` and `aPartitionThatWasAwayForAMomentIsMended`.
