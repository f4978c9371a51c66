# A restart made given-up nodes delete the writes that they had taken after a recovery

**Found by.** A tester.

**How it showed.** A recovery gave up two of three nodes. They came back on their own and acknowledged one request of 100 writes. Restarted beside the survivor,
they discarded all their replicas, also if they had just stopped with `CONFLICT` to keep them. None of the 100 was left, and the cluster was healthy.

**Cause.** [A replica with a later change is kept](writes-after-a-recovery-deleted.md), but only applied changes counted. The journal stores that an entry is
committed only with a later entry, and a replica that is set aside hears from no leader. So after a start, each shard's last entry was not applied.

**Fix.** The last change in the log counts, applied or not (`Shard.lastLoggedChange`). The log is on disk, so each start judges alike.

**Cost.** A node also stops for a later change that was never committed, since it cannot tell. It then needs `accept-recovery`.

**Test.** `TwoHistoriesTest.theyKeepThemAtEveryStartThoughNoEntryFollows`.
