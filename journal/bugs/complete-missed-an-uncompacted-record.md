# --complete had no effect on a record without a key that was not compacted yet

**Found by** an independent test. The next snapshot asked for the steps that had just been taken.

**Cause.** A gap is dated by the acceptance that its flush sees, which can be hours after the record.

**Fix.** `--complete` first has all of the table's shards flush, and a flush that finds such a record brings its catalog up to date before it dates the gap.

**Cost.** The command needs those shards, and such a flush needs the catalog.

**Tests.** `SnapshotLivesTest.anAcceptanceCoversTheRecordsWithoutKeysBeforeItAndNoLaterOne`.
