# After a restore, confirming the retention trimmed a table whose own was lost

**Found by** a reading of the journal.

**Cause.** If the restored catalog had no table with a rule of its own, giving the cluster's retention again counted as no change. It ended the pause of trims without a preview.

**Fix.** After a loss of the catalog the command always previews what it would remove, says that a table's own retention may be lost, and needs `--force`. No disk of a restored cluster has any trace of a command from after the backup, so only the operator can know. After a forced recovery the returning nodes [list it](salvage-left-out-lost-commands.md).

**Cost.** A script that confirms the retention needs `--force`, as the manual already said.

**Test.** `RaisedRetentionTest.whileInDoubtAChangeThatLeavesALimitOutCountsAsKeepingLess`, which had asserted the opposite.
