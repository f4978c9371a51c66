# With thousands of tables, choosing trims took the whole loop

**Found by** an independent test on real nodes.

**How it showed.** With 3,000 tables, reaching the size limit stopped all writes for a minute, also after the load had ended. With `--keep latest` on them and a short retention, waits kept growing for minutes after the load.

**Cause.** For each table and shard, the size limit compared all tables' trims anew, and for each step it searched all tables for the largest. For latest values, each wish tested every pending trim against every table, and the flushes that would have let those trims go got no time.

**Fix.** `TableShares` takes each shard's sizes once, and keeps the tables in a heap. `TableStamps` merges its sorted arrays. `FlushedStamps` visits the tables once for a wish. Pending trims are tested from the oldest, up to the first that is blocked, and there are at most 64.

**Cost.** None.

**Tests.** `ManyTablesTrimsTest`, which counts allocations and not time, for the pending trims. The size limit's wasted work allocated nothing and has no counter, so only the run on real nodes shows that part.
