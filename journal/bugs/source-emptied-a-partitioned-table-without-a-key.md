# While a partitioned table's key was replaced, its rows were deleted and vouched for

**Found by.** Two independent tests.

**How it showed.** After `DROP CONSTRAINT` on the root, Braid had 0 of 1,000 rows. Patterns also missed a partitioned table whose keys are only on its partitions.

**Cause.** Without the root's key, each partition counted as a table of its own, as after a detachment, and only that name was matched.

**Fix.** The partitions of a root that was followed stay suspended under it until it has a key again. Patterns match every table that a partition belongs to.

**Cost.** A table that is to keep keys only on its partitions needs its source to be added again.

**Test.** `PartitionsTest.whileTheRootsKeyIsReplacedItsRowsStayAndItsWritesWork` and `patternsCoverEveryTableThatAPartitionBelongsTo`.
