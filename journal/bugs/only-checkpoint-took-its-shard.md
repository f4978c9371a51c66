# Damage to one checkpoint cost a single node a whole shard

**Found by** the fix of [`accept-loss`](accept-loss-gave-up-everything.md), which left it open.

**Cause.** After a release of journal segments, one record held all that gives a shard's history files their meaning.

**Fix.** Each release also writes the only copies' checkpoints to the file `checkpoints`, from which `accept-loss` can go on. Writing the record twice lost: one bad page or a lost file takes both. Entries behind damage are still given up.

**Cost.** One file and two syncs for each release, in the background. A full disk has no spare.

**Test.** Two in `SoleCopyTest`. Without the fix, 17 of 20 places of damage lost a shard or the catalog's log.
