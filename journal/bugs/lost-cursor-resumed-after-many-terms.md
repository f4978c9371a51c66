# A cursor that had seen lost changes resumed, once its shard had had 256 more terms and a trim

Found by a tester.

**How it showed.** A reader of a quiet table saw changes that a recovery gave up, and got `CURSOR_UNSAFE`. After 265 elections and a trim of
another table, the same cursor resumed with no error.

**Cause.** A shard keeps 256 epochs below its last trim. For an older stamp it answers "unknown", which conflicts with nothing. The list of
recoveries had been skipped already, because the cursor had an epoch.

**Fix.** If a shard has forgotten the epoch, `CursorCheck` judges the cursor by the list of recoveries, as one that has no epoch.

**Cost.** Such an old cursor is refused if it is past a recovery's safe point, even if it read only what was kept.

**What is left.** A restore is in that list only after `cluster recover --restored`.

**Test.** `ForgottenEpochTest`.
