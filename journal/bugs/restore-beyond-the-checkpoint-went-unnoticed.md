# A restore of the database went unnoticed if it undid only changes after the checkpoint

**Found by** an independent test. The journal had named the gap, but took it for half a second.

**How it showed.** A disk snapshot was put back while the source sent one large transaction. The undone rows stayed, all later changes were dropped as repeats, and a backfill changed nothing.

**Cause.** The source proved only that the database still had the checkpoint's commit. No checkpoint is saved within a transaction, so the shards' marks can be far beyond it.

**Fix.** A writer's position now carries its commit's time. A session asks for the highest mark, and saves no checkpoint until the slot has shown that commit with that time. If the slot passes it, or the session's own marker comes first, the source needs a repair. So it does under a mark that no source wrote. Marks of 0.7.0 are compared by their place in the log alone.

**Cost.** Eight bytes in each batch's positions.

**Test.** `LostHistoryTest.olderFilesAreNoticedIfTheyUndoChangesAfterTheCheckpoint`, and the step `RESTORE_DATABASE` of `SourceModelTest`.
