# A replaced value stayed on the disks long after its retention

**Found by** an independent test. It was still on all nodes after nine retentions.

**Cause.** Only a trimmed delete made a merge of all files due.

**Fix.** So does any trimmed row of a later file, and the trim of a change that has replaced a value which was kept for a snapshot.

**Cost.** A table that changes is rewritten whole once in each retention, for at most a quarter of the time.

**Tests.** `SnapshotLivesTest`: `aReplacedValueLeavesTheDisksWithItsRetention`, `aValueThatOnlyASnapshotNeededLeavesWhenThatExpires`.
