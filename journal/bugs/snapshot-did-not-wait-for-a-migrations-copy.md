# A snapshot did not wait for the copy after a migration

**Found by** an independent test.

**How it showed.** A key was widened, and a "complete" snapshot had 312,287 rows of 300,000: some under both forms of their key.

**Cause.** The sink owed a table's rows only if the last checkpoint had it as suspended. A migration's `suspend` and `define` share a marker.

**Fix.** Every definition that follows a suspension owes the rows, and the debt also lasts while a copy has yet to begin.

**Cost.** Snapshots of a migrated table wait for its copy, and while one of its partitions is suspended. That wait is right: such a partition may have rows that are gone, or lack some.

**Tests.** `SourceVouchingTest.aSnapshotWaitsForTheCopyAfterAMigration` and `aSnapshotAfterARepairWaitsForASuspendedPartitionUntilThatIsMended`.
