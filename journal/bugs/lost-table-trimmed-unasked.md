# A recovery of the catalog lost a table, nothing named it, and retention deleted its changes

**Found by** a review of the promises, one of which had been cut to fit. An independent test reproduced it.

**How it showed.** Nodes that were no voters of the catalog rejoined with 112 acknowledged changes of a lost table. No command or log mentioned it. Once the unchanged retention was confirmed, they were trimmed.

**Cause.** Only left-out replicas were compared with the cluster, and a trim drops whole files, whatever their tables.

**Fix.** A shard trims nothing while it has changes of a table that the catalog lacks (`LostTables`). Status, the doctor and the preview of `cluster set --retention` name such tables by the same rule.
That command then needs `--force`, and gives up just the ids in its preview. The promise is whole again.

Checking once, when the retention is confirmed, would miss a shard that is down then.

**Cost.** Such a shard's disks fill until the operator decides, whatever `retention.size` says. One more record in the catalog.

**Test.** `LostTablesTest.aLostTablesChangesOutlastTheRetentionUntilAnOperatorGivesThemUp`.

**Left.** A node that is no voter of the catalog still gives up its newer copy, so the table is known only by its id.
