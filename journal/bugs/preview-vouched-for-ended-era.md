# A preview ruled out a loss by two logs that had been left out

**Found by** a tester.

**How it showed.** The preview said that nothing acknowledged would be lost, and `--force` gave up all 200 writes since an earlier recovery.

**Cause.** Two agreeing voters vouch only for their own era.

**Fix.** A log whose era has ended, or may have, gets no second survivor.

**Cost.** Such a recovery of the catalog suspends the tokens.

**Test.** `WayBackTest.theirLogsRuleOutNoLoss`, which failed without the fix.
