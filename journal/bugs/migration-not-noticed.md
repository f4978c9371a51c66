# The Debezium recipe's copy was wrong after a change of precision or of an enum

**Found by** a tester.

**How it showed.** After `ALTER TYPE ... RENAME VALUE`, 19 of 20 rows kept the old label. After a key's `timestamp(3)` became `timestamp(6)`, the copy had 21 rows and the source 10. Nothing stopped.

**Cause.** `migrations.sql` compared types without their precision, by which Debezium picks its encoding, and did not look at enums.

**Fix.** It compares the precision of all types but `varchar`, and the labels that a table's enums had before, also inside arrays and domains.

**Cost.** A wider `numeric` now asks for a new snapshot, even where its encoding stays.

**Test.** `DebeziumTest.aMigrationIsLoggedOnlyIfItChangesHowRowsAreSent`.
With the old `migrations.sql`, its three cases that must be logged fail.
