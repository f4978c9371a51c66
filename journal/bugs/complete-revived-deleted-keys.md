# After a loss of values, --complete brought deleted keys back

**Found by** an independent test. The operator wrote all 400 keys again, and snapshots then had 450.

**Cause.** A shard went on from older files, whose rows the lost changes had deleted. Accepting the gap made them count again.

**Fix.** Before it is accepted, the shard removes all rows from before the loss. A compacted topic that nobody keeps for snapshots may have no other copy, so there the error names both choices.

**Cost.** The command waits for a rewrite of the table.

**Tests.** `SnapshotLivesTest.anAcceptedLossBringsNoDeletedKeyBack`.
