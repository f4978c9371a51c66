# Going back to a left-out history deleted its table

**Found by** a tester, in [an earlier fix](way-back-deleted-what-it-kept.md).

**How it showed.** After `go-back` and `recover catalog`, a table with 100 acknowledged writes was gone, and the cluster was healthy.

**Cause.** A recovery of the catalog puts the newest copy in place of the survivor's log. The guard for tables applied only to replicas that are discarded.

**Fix.** The survivor refuses if its left-out log has a table that the copy lacks, and either the table is from after the recovery or the operator is going back. `accept-recovery` gives it up.

**Cost.** The refusal comes with `--force`, not in the preview. Such a table is kept only by the way back for a whole cluster.

**Only tables need this guard.** A recovery from a left-out log always counts as a loss, so a revocation that it drops leaves all tokens suspended
(`SuspendedTokensTest.norDoesARecoveryOfTheCatalogFromThoseNodesServeTheToken`), and nothing is trimmed until the retention is given again (`WayBackTest.goingBackLosesThatRetentionAndSoTrimsNothing`).
Groups are kept in the shards, and come back with them (`goingBackKeepsAGroupThatOnlyTheyHave`). A feed that only that log has must be made again.

**Test.** `WayBackTest.aRecoveryOfTheCatalogDeletesNoTableOfTheirs`, which failed without the fix.
