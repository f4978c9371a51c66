# Any erasure held a source's snapshots up, and a mistyped key copied the table

**Found by** an independent test of the fixes. No release had it.

**How it showed.** After the erasure of a deleted row, a paused source's table gave no snapshot. A UUID that lacked a digit sent all 500 rows to every reader again.

**Cause.** Every erasure made the source owe the row, whatever it had taken.

**Fix.** The catalog's leader asks the key's shard whether the key has a value, and only then records the debt. It does so before the erasure is logged,
since a repeated request would find the value gone. That also closes the moment in which a snapshot lacked the row and nothing was owed.
A shard that cannot tell within a second counts as having the value.

**Cost.** An erasure in a source's table has that shard flush the table's latest values, and read one partition of them.

**Test.** `SourceVouchingTest.anErasureThatTakesNoLiveRowHoldsNoSnapshotUpAndCopiesNothing`.
