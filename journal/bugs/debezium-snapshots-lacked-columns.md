# Debezium's snapshots lacked large columns, and jammed on generated ones

**Found by** an independent test. Of 5,000 busy rows, up to 35 had their large column in no event. A table with a generated column sent nothing, and held up later snapshots.

**Cause.** A snapshot drops a row that is updated meanwhile, and the update lacks unchanged large columns. Its query is `SELECT *`, which has columns that the log lacks.

**Fix.** The recipe has Debezium read such columns from the table, and has a `column.exclude.list`, with which the query names its columns.

**Cost.** A query for each update that lacks a large column, whose value can be newer than the event.

**Test.** `DebeziumTest.aSnapshotTakesGeneratedColumnsAndAnUpdateHasTheLargeOnes`.
