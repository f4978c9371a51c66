# After a restore, a stream was granted under an epoch that had been used before

**Found by.** A review, and then a tester.

**How it showed.** The first grant after a restore had the epoch of the first grant after the backup, and so a lower one than the second.
A database that fences by epochs refused the rightful worker.

**Cause.** An epoch was the last stamp that the group's shard had closed. An idle shard's stamps do not follow the clock.

**Fix.** An epoch is just below the stamp of the write that makes the grant, which does follow the clock.

**Cost.** None.

**Left.** Nothing in a backup knows of later grants, so epochs rise across a restore only if the clocks have not been set back behind those. That is **open**.
The known issue is `KnownIssuesTest.aGrantAfterARestoreHasAHigherEpochThoughTheClocksWentBack`, which passes with right clocks.

**Test.** `RestoredGroupsTest.aGrantAfterARestoreHasAHigherEpochThanAllBefore`.
