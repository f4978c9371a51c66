# A source that was interrupted while it deleted leftovers needed a repair

**Found by** an independent test of [the fix that deletes them](repair-kept-a-dropped-partition.md). No release had it.

**How it showed.** After a pause or a restart amid those deletes, the source said that the database was restored, and stopped.

**Cause.** The deletes took their positions from a checkpoint that was not saved yet. The next run looked for a commit at that place in the log, where none begins.

**Fix.** They follow the last saved checkpoint or the last change, as progress records do.

**Cost.** None.

**Test.** `SourceTablesTest.aPauseAmidTheDeletesOfADroppedTableNeedsNoRepair`.
