# An intake's first round waited for the end of a cut

**Found by.** The simulation, once another change had shifted its seeds. With other seeds, 6 of 140 runs of the same story had failed before.

**How it showed.** An idempotent producer waited 3 s for an answer while one node was partly cut off, though every shard had a leader.

**Cause.** Before its first round for a shard, an intake tells that shard of itself. That call looked for no detour when no replica was in reach. And an
intake that lost its leadership meanwhile refused all its producers but those of that round.

**Fix.** The call looks for a detour, as the forwarding of rounds does. Closing an intake ends the wait.

**Cost.** None.

**Test.** `KafkaCutsTest`: `anIntakesFirstRoundDoesNotWaitLong`.
