# Debezium's events had neither key nor old row if only the partitions had keys

**Found by** an independent test.

**Cause.** The recipe sends a partition's changes as its root's, which had no key. The partition's own identity decides what the log has, and that was only its key.

**Fix.** `prepare.sql` gives the partitions of a root without a key `REPLICA IDENTITY FULL`, so the table is like any other without one. Using the partitions' key was rejected: two partitions may have the same value, and a copy would take their rows for one.

**Cost.** The log has whole old rows of those partitions. A partition that a publication has only in part keeps its identity.

**Test.** `DebeziumTest.aTableThatHasKeysOnlyInItsPartitionsSendsWholeOldRows`.
