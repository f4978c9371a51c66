# The Debezium copy misplaced a snapshot of an empty table

**Found by** a tester, whose copy stopped with "two rows" at a table that was filled again. The manual also admitted wrong rows if Connect's clock went back.

**Cause.** Only the notifications tell of an empty table. They may be read after its new rows, and were placed among those by the clock.

**Fix.** The table [waits for the notifications](../debezium-copy-position.md), and PostgreSQL's log places the snapshot. A blocking snapshot that looks like a whole one is still found by the clock, within one run.

**Cost.** `braid.snapshot` has another column.

**Test.** `ReplicaTest`: `aRowThatIsReadBeforeItsEmptySnapshotWaitsForIt`, `anEmptySnapshotIsPlacedByTheLogAndNotByTheClock` and `aLogThatHasGoneBackStopsTheCopyUntilAnotherSnapshot`.

The tester's script passed four times. Its control reads a column that the file no longer has.
