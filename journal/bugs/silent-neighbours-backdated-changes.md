# Changes were dated before an outage if the neighbours fell silent just after the restart

**Found by** a review of [an earlier fix](restart-backdated-changes.md), and shown in the simulation.

**How it showed.** All nodes were paused for 3 s just after a restart. The write that the leader took on waking was dated before the outage, and a start by time skipped it.
So was a write to a shard's only voter, whose neighbour had died between its first message and the reading of its clock.

**Cause.** A leader without a reading made changes wait only while it heard a neighbour. Otherwise it had no time at all, and gave each entry the stamp after the last.

**Fix.** A leader that needs another voter always waits for the reading. A shard's only voter believes its clock once all neighbours are silent, as it does if it has heard none.

**Cost.** Such a voter's clock is believed even if it is ahead. Its changes then get that time, as on a cluster of one node. Nothing is deleted early, since
[files age by running time](clocks-trimmed-fresh-changes.md): in `RestartTimesTest.itTrimsNothingFreshThoughThatClockIsAYearAhead` all changes stay, also after the clock is set right.

**Tests.** `RestartTimesTest.norDoesAPauseOfAllNodesBeforeTheFirstReading` and `aShardsOnlyVoterGoesByItsClockIfTheNeighbourDiesBeforeItIsRead`, which both failed without the fix.
