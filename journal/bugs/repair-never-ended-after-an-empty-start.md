# A repair never ended after a shard had started empty

**Found by** an independent test.

**How it showed.** After a forced recovery the source copied its rows, and then failed over and over: "A snapshot would be incomplete".

**Cause.** The sweep that ends a copy reads a snapshot, and a table that has lost values refuses those until it is declared complete. The refusal ended the whole run.

**Fix.** After a loss, an add or a repair first owes each of its tables' rows, which makes other snapshots wait, and then declares the table complete. The catalog enters the same debt for each source of that prefix that has yet to be repaired. A sweep that is refused for any other such reason rests for 5 s and shows as its table's problem, while the other tables go on.

**Cost.** Lost rows that another program had written to a source's table no longer keep its snapshots refused.

**Tests.** `SourceAfterALossTest`, and `SourceVouchingTest.aTableWithoutSnapshotsHoldsUpOnlyItsOwnDeletes`.
