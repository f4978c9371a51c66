# Debezium gave changes before a migration no keys, and invented values for their NULLs

**Found by** an independent test. A delete in the transaction of a rename came without a key, so a copy kept the row. After `SET NOT NULL`, a waiting row (1, NULL, NULL, NULL) arrived as (1, '', 0, true).

**Cause.** Debezium asks the present catalog, by name, for a change's key and nullable columns. It ignores the key that the log marks.

**Fix.** The recipe's `PastColumns` makes Debezium's connections. They answer with the log's key, in the order of the present index, and call all other columns nullable. A transform could not do it: an invented value looks like a real one, and stopping at a missing key would miss one that has lost only some of its columns. `message.key.columns` mends only the tables that someone has listed.

**Cost.** The class depends on which JDBC calls Debezium makes, so a new Debezium needs the test. Columns are optional in events' schemas. Under `REPLICA IDENTITY FULL` the log marks no key, so a renamed column is found by its place, and a dropped table's last changes have none.

**Test.** `DebeziumTest.changesThatAreReadAfterAMigrationKeepTheirKeysAndTheirNulls`.
