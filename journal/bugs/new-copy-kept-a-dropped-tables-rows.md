# A new Debezium copy kept the rows of a dropped table

**Found by** a tester.

**How it showed.** A table of 50 rows was dropped before a new snapshot, and made again with one. A copy in a new file had 51, and ran on.

**Cause.** [The check at a snapshot's end](seek-hid-a-dropped-table.md) looked only at rows that had been read by then. Topics have no order among them.

**Fix.** The file keeps the time of a snapshot that lacked the table, and an older event stops the copy.

**Cost.** One look-up in SQLite for each event.

**Test.** `DebeziumTest.newCopyStopsForADroppedTableWhoseRowsItReadsAfterTheNotifications`.
