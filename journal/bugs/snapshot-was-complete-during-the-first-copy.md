# "The snapshot is complete" while the source was still copying the table

**Found by** an independent test on real nodes.

**How it showed.** Right after `source add`, `tail --from snapshot --until-now` gave 159,697 of 300,000 rows and exit code 0.

**Cause.** The table served snapshots from its making, and nothing outside the source knew that rows were missing.

**Fix.** The source notes in the catalog that it owes the table rows, before the table keeps its values, and ends that once the copy and its sweep are saved. No snapshot begins meanwhile, but the source's own. The same holds after a repair or a suspension.

**Cost.** Two edits of the catalog for a first copy. Snapshots wait for it, also while the source is paused or down in its midst.

**Test.** `SourceVouchingTest.aSnapshotWaitsForTheFirstCopyAlsoAcrossAPause`.
