# After a move, a snapshot's cursor expired though its table had not changed

**Found by** an independent test, 20 s after a split.

**Cause.** An ended shard gave up its files and snapshots a retention after its end, since a quiet table has no trim to wait for.

**Fix.** It first hands the snapshots to its successors, whose inherited rows are the same while the table has not changed. It forwards reads until it is retired. Keeping the ended shard instead would have kept it for ever.

**Cost.** One more entry in each successor.

**Tests.** `SnapshotLivesTest.aSnapshotOfAQuietTableOutlivesMovesUntilALaterChangeIsTrimmed`.
