# A source made the application's updates and deletes fail

**Found by.** Two independent tests, and a reading of the journal.

**How it showed.** On PostgreSQL 18, every update failed on a table with a generated column and a full identity. So did those of a table whose identity's index was dropped, or that had lost its key while its source was paused.

**Cause.** PostgreSQL refuses such writes to a published table. The source knew only the case of a missing primary key, only for selected tables, and only in a survey.

**Fix.** One rule tells whether publishing breaks a table's writes. Such a table is never added, and is taken out twice a second by the slot's watch, also behind a backlog, and every 2 s for a source that is paused or failing. Tables that are no longer selected leave too. Until then the writes still fail, which stays a known issue.

**Cost.** One more small query twice a second. On 18, `add` refuses such a table.

**Test.** `OneTablesTroubleTest.aTableThatLosesItsReplicaIdentityIsTakenOutSoThatItsWritesWork`, `aSourceThatDoesNotRunStillTakesOutAPartitionedTableThatHasLostItsKey`, and with `POSTGRES_BIN` set to release 18 `aFullIdentityWithAGeneratedColumnIsPublishedOnlyWhereWritesThenWork`.
