# A second snapshot missed a commit that waited for its standby

**Found by** a tester: 101 of 151 rows, with no error.

**Cause.** On a slot that exists, Debezium reads what is visible, and then streams from the log's end. The commit was logged before that, and visible only later.

**Fix.** Such a snapshot runs in `READ COMMITTED`. Its first query, `braid.settle()`, now waits for the writers of that moment, so the later ones see them. That serves every consumer. The copy refuses a snapshot that did not begin so.

**Cost.** The snapshot waits for long writers, as the making of a slot does. `table.include.list` sets the order, so `table.exclude.list` cannot be used.

**Test.** `DebeziumTest.aSecondSnapshotHasACommitThatWaitedForItsStandby`, which was expected to fail.

The scripts that first showed it passed at least three times each, and their controls once.
