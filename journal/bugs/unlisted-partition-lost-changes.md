# A new partition was suspended, and lost changes, until the publication listed it

**Found by** an independent test of [the capture of new partitions](../postgres-migrations.md#new-partitions).

**How it showed.** A job made partitions one after another, or a new one got an index concurrently. The source suspended the partition as locked, and left its single changes out.

**Cause.** A survey took each table that the publication did not list for unpublished. But a new partition's changes come through its root.

**Fix.** Such a partition is adopted, or stays so, until a later survey has listed it. That one defines and copies it, and its root is in `except` meanwhile.

**Cost.** None.

**Test.** `PartitionsTest.aNewPartitionThatCannotBeListedYetLosesNoChange`.
