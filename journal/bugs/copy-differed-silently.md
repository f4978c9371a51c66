# Three more ways in which the Debezium copy silently differed

**Found by** an independent test of the connectors. The copy now stops aloud in each.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A table with a nullable or partial unique index kept 12 of 101 rows. | Debezium takes that index for the key, and a snapshot's rows replaced each other. | One snapshot may not bring two rows for a key. |
| Different `varbit` values became equal. | Debezium sends them as numbers. | The heartbeat's query names such a column. |
| A new copy missed a migration. | Only the tables' topics were checked for a trimmed start. | A new file also needs the notifications from their start. A first try went by the group's offset in them, and did not stop; it now goes by the file. |

**Cost.** Once the first notifications have expired, any new copy of a table with records needs a new snapshot.

**Tests.** `DebeziumTest.copyRefusesRowsOrValuesThatItCannotTellApart` and `copyThatBeginsAfterTheFirstNotificationsHaveExpiredAsksForANewSnapshot`. The finder's scripts failed before and pass now.

**Left.** Debezium itself can lose the second half of a change at an orderly restart, and a waiting commit in a second snapshot. No fix has been tried.
