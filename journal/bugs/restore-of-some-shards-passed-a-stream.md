# A restore of some shards did not stop a stream that had given them away

**Found by** a tester.

**How it showed.** One replica set was put back from its backup, which was noticed and recorded. A stream had read 90 of its lost changes before a resize took those shards from it, and read on with no error.

**Cause.** A cursor with an epoch was not checked against the records of restores, since a restore of all shards changes every epoch. But a record can spare shards, and an epoch vouches only for those
that its stream has.

**Fix.** A restore that spares any shard is checked as a forced recovery is.

**Cost.** None.

**Test.** `RestoreTest.aStreamThatHasGivenAwayTheOnlyRestoredShardIsTold`.
