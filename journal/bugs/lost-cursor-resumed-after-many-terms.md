# A cursor that had seen lost changes resumed, once its shard had had 256 more terms and a trim

Found by a tester.

**How it showed.** A reader of a quiet table saw changes that a recovery gave up, and got `CURSOR_UNSAFE`. After 265 elections and a trim of
another table, the same cursor resumed with no error.

**Cause.** A shard keeps 256 epochs below its last trim. For an older stamp it answers "unknown", which conflicts with nothing. The list of
recoveries had been skipped already, because the cursor had an epoch.

**Fix.** If a shard has forgotten the epoch, `CursorCheck` judges the cursor by the list of recoveries, as one that has no epoch.

**Cost.** Such an old cursor is refused if it is past a recovery's safe point, even if it read only what was kept.

**The second fix (JN18).** A rollback that nobody names is in no list, so such a cursor still resumed. Now a cursor, or a writer's point, whose epoch its shard has forgotten is refused: it cannot be checked.
To make that rare, a shard keeps 4,096 epochs. Two other ways were weighed, and not built. Keeping only the epochs next to a cold start is no proof, since with clocks set back any later term can close the lost stamp.
Keeping all lets a flapping shard grow each of its checkpoints for good.

**Its cost.** Up to about 60 KB in a checkpoint. A sound cursor gets `CURSOR_UNSAFE` after 4,096 terms and a trim, or if 0.6.0 had forgotten its epoch already.

**Left, read and not run.** A stream's cursor whose layout was dropped is still judged by the list alone.

**Test.** `ForgottenEpochTest`. The needless error is its expected failure.
