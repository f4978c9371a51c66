# The Debezium copy of an unlogged table stayed at its snapshot

**Found by** a tester.

**How it showed.** No insert, update or delete arrived, and the program ran on in silence.

**Cause.** The snapshot has such a table, but the log has none of its changes.

**Fix.** The heartbeat logs unlogged tables, and their copy stops.

**Cost.** None beyond [that query's](copy-of-partitioned-table-stayed-stale.md).

**Test.** `DebeziumTest.copyRefusesATableWhoseTopicWouldNotHaveJustItsChanges`.
