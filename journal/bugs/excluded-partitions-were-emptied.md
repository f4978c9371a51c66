# Partitions that were excluded through a parent lost their rows

**Found by** an independent test of [the fix that deletes leftovers](repair-kept-a-dropped-partition.md). No release had it.

**How it showed.** A source was added again with a partitioned table excluded. Its partitions got a `drop` in `shop.tables`, and if the key was on the partitions, a delete for each row.

**Cause.** A table counted as gone if the survey lacked it and its name was selected. But a row names only its own table, while a survey judges by all the tables that it is a partition of.

**Fix.** The source asks the database which tables it has and does not select, and leaves their rows and news alone.

**Cost.** One query on a fourth connection, once in each run that looks for leftovers.

**Test.** `SourceTablesTest.partitionsThatAreThenExcludedThroughAParentStayAsTheyWere`.
