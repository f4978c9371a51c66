# Copies of large values filled the smallest heap

**Found by** CI.

**How it showed.** With the collector's log on and a busy machine, `AllLimitsTest` lost a node in three runs of three, while readers of all protocols took values of 8 MiB. A full collection then left 53 of 64 regions in use, and no three free ones in a row.

**Cause.** Two heap dumps had six or seven such values, at three regions each. Bytes that do not compress were copied once more than needed. Two encoders each kept an array of 4 MiB, which takes two regions. And a large row shared its block with small ones, whose readers expanded it out of turn.

**Fix.** Compression keeps such bytes in the array that it has. Writers keep only arrays under half a region. A large row begins its own block.

**Cost.** None that was measured.

**Test.** `AllLimitsTest` then passed three runs of three in the same way, with at most 49 regions in use while large values were read. **That is a margin and no bound:** the mergers, the frontends and the snapshots each let one such value through, and nothing adds these up. [The design](../outsize-pages.md#writes-and-snapshots) has what was bounded later.
