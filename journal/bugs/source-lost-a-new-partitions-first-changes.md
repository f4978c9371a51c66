# The first changes of a new partition were lost

**Found by.** An independent test.

**How it showed.** None of 60 changes arrived, and nothing announced the gap.

**Cause.** The publication listed only the partitions, and only a survey added one.

**Fix.** The root is published too, and an unknown partition is [adopted at its first row](../postgres-migrations.md#new-partitions). Where that is not possible, and for plain new tables, a `suspend` announces the gap, which stays a known issue.

**Cost.** All tables wait for one lookup and one checkpoint at a new partition's first row. It needs cluster version 9.

**Test.** `PartitionsTest.aNewPartitionsChangesArriveFromItsFirstRow`, and the five tests after it.
