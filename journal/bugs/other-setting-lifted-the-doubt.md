# After a restore, a change of another setting confirmed the backup's retention

**Found by** a tester, and its second half by a review.

**How it showed.** The retention was raised from 15 s to 7 days, and an earlier backup restored. `braid cluster set --replace-after 30m` then removed all 300 changes, with no preview and no `--force`.
And if an operator had set the retention before the backup, giving the same value again did not end the doubt, so nothing was ever trimmed.

**Cause.** The doubt ended whenever the stored settings changed, and only then. The settings that were not given were filled in from the doubted ones.

**Fix.** A cluster in doubt keeps everything. So a change that does not give the retention, and the size limit if one would be in force, is previewed as one that keeps less: it counts
what would go, and needs `--force`. Any change that is made ends the doubt.

**Cost.** None but that option.

**Tests.** `RaisedRetentionTest`: `whileInDoubtAChangeThatLeavesALimitOutCountsAsKeepingLess` and `settingsThatAnOperatorGaveBeforeTheBackupCanBeConfirmed`.
