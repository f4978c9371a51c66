# The Debezium copy of a partitioned table stayed at its snapshot

**Found by** a tester.

**How it showed.** No insert, update or delete arrived, and the program ran on in silence.

**Cause.** Debezium scans the table under its own name, but PostgreSQL sends changes under each partition's. The guard for parents looked only at ordinary tables.

**Fix.** The heartbeat logs partitioned tables too, and their copy stops. So does that of views, materialized views and foreign tables, which ran on
without rows once their topic had been made by hand. A partition can be copied.

**Cost.** The heartbeat's query takes about 7 ms with 1,000 tables.

**Test.** `DebeziumTest`: `copyRefusesATableWhoseTopicWouldNotHaveJustItsChanges`, `copyRefusesLaterViewsAndForeignTablesWhoseTopicsWereMadeByHand` and `copyFollowsAPartition`.
