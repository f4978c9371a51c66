# A worker that had processed lost changes ended with `NOT_FOUND`

**Found by** the simulation, in seed 51018405 of 0.6.0.

**How it showed.** A stalled worker was granted the streams of a resize, and the disks were rolled back without a word. It then processed lost changes from its buffer, and ended with "no such stream". The coordinator's `CURSOR_UNSAFE` came second, and was dropped.

**Cause.** A missing stream counted as lost only if its cursor had an epoch, or a recovery was on record.

**Fix.** A client subscribes only to streams that the cluster has named, so a missing one is always refused as lost.

**Cost.** None.

**Test.** `AbandonedWorkTest.aStreamOfAResizeThatWasRolledBackIsRefusedAsLostThoughItWasNeverRead`.
