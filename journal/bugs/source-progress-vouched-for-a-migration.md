# A progress record vouched for a table just after its migration's news

**Found by.** An independent test.

**How it showed.** A `define` was followed by a record with an empty `except`, and only then by the rows.

**Cause.** A record is prepared at one checkpoint and written at a later one, behind whatever news came between.

**Fix.** Every table that had news since the record was prepared is added to its `except`.

**Cost.** None.

**Test.** `SourceTablesTest.noProgressRecordVouchesForATableBetweenItsMigrationsNewsAndItsCopy`.
