# A restore or a recovery of the catalog undid a raise of the retention, and history was trimmed

**Found by** a review.

**How it showed.** In the simulation: the retention is raised from 30 s to 7 days while three nodes are cut off. The catalog's nodes
die, and it is recovered from a copy that never heard of the raise. The survivors go on by 30 s. A restore does the same.

**Cause.** The settings of an older catalog were believed like any others.

**Fix.** The record of such a recovery or restore also puts the settings in doubt. The catalog's leader then confirms no trim, until
`braid cluster set` gives them, with the same values or others. `recover` says so, and the doctor warns with `NO_RETENTION`.

**Cost.** History grows until the operator has run that command, and can fill the disks. The catalog has one more kind of record.

**Left.** A rollback of whole disks is [not noticed](restore-is-not-noticed.md). Its files go on from the ages that they had in the backup, by the backup's retention.

**Test.** `RaisedRetentionTest.aRaiseThatARecoveryOfTheCatalogHasLostTrimsNothing`, and the test after it.
