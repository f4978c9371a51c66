# Trims that waited for a flush walked all tables

**Found by** pushing real nodes to 10,000 tables with latest values and a retention of 20 s, on a crowded machine. Writes to another table waited up to a minute, and still 10 to 30 s over two minutes after the load.

**Cause.** [The earlier fix](trims-of-many-tables-took-the-loop.md) left one pass over all tables for each wish, and each shard gets three wishes a second. Nearly every sample of the loops was in that pass, so the flushes that would have ended it got no time.

**Fix.** `UnflushedTables` keeps the answer, and looks again only at a table that was written, or whose registers or settings have changed. The first version made its first pass in one step at each change of leader. That took a quarter of the loop and caused further elections, so it now looks at 1,024 tables a wish. A trim that is due still asks every table once, since it cannot be undone.

**Cost.** A replica's first trim as leader comes a third of a second later for each thousand tables.

**Test.** `ManyTablesTrimsTest.trimsThatWaitForAFlushCostNothingForIdleTables`.
