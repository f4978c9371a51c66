# The Debezium recipe misplaced some tables' changes, and broke updates in others

**Found by** an independent test. A partitioned table got its snapshot and no change. Two tables with names outside ASCII shared one. The application could no longer update a table without a primary key.

**Cause.** Debezium's defaults: it publishes all tables, partitions under their own names, and turns other letters into underscores.

**Fix.** The recipe publishes by the root, escapes such letters with `DistinctNames`, and gives keyless tables a full identity with `prepare.sql`. A filtered publication would have missed tables that are made later, and Debezium's own escaping renames every table with an underscore.

**Cost.** An event trigger reads `pg_class` at each `CREATE TABLE` and `ALTER TABLE`. Partitions' changes, and tables with such letters, go to other names than before.

**Test.** `DebeziumTest.partitionedAndKeylessTablesAndThoseWithForeignNamesEachGetTheirOwnChanges`.
