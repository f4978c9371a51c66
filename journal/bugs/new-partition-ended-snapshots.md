# Beside a suspended partition, a new one ended all snapshots of the table

**Found by** an independent test of [the wait for a first copy](snapshot-was-complete-during-the-first-copy.md). No release had it.

**How it showed.** A table had an unlogged partition, which stays suspended. Once another partition was made, each snapshot was refused as busy.

**Cause.** A new partition's copy counted as the whole table's first, which ends only while no partition is suspended.

**Fix.** The copy of a further partition of a captured table holds no snapshot up. The copy after a suspension or a repair still waits for all partitions.

**Cost.** A snapshot can lack the rows of a table that was just attached. They follow as changes, and `except` names the table until then.

**Test.** `SourceVouchingTest.aNewPartitionBesideASuspendedOneHoldsNoSnapshotUp`.
