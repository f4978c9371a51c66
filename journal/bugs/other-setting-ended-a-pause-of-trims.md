# Setting the time before replacement deleted history

**Found by** an independent test of the operator's tools. Trims were paused, since every running node's file asked for a longer retention. `cluster set --replace-after 1m` was applied without `--force`, and all 500 changes went.

**Cause.** Any command marks all settings as commanded, which ends that pause. The preview knew only of the pause after a restore.

**Fix.** While any file keeps more than uncommanded settings, a command that gives no limits counts as shortening. It is previewed with a count, and needs `--force`. **Cost.** That flag.

**Test.** `SettingsTest.endingThePauseOfTrimsThatLongerFilesCauseCountsAsShortening`.
