# The Debezium recipe saved defaults for NULL, and kept deleted rows

**Found by.** A tester, and for the empty table a review.

**How it showed.** A NULL in a column with a default arrived as the default. After a second snapshot, a table that was down to one row
kept 51, and one that was empty kept all.

**Cause.** The JSON converter replaces NULL by default. The example swept old rows at the mark of a table's last row, which an only row
may lack, and an empty table sends no event.

**Fix.** `worker.properties` turns the replacement off. The example sweeps at the first row of a new snapshot. It learns of an empty
table from Debezium's notifications, and drops what was sent before that by Connect's clock, since two topics have no common order.

**Cost.** One more table, `shop.notifications`. A table is partial during a new snapshot. The empty case trusts that Connect's clock is
not set back across the snapshot.

**Test.** `DebeziumTest.copyKeepsNullsAndFollowsSnapshotsOfOneRowAndOfNone`.
