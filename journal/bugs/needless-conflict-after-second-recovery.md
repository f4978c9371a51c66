# After a second recovery of the catalog in a day, a returning node stops needlessly

**Open.** **Found by** a tester.

**How it showed.** A node that had been dead throughout the second recovery stopped with `CONFLICT`, as if it had gone on after it. Nothing was lost.

**Cause.** A recovery of the catalog puts its stamps a day ahead, and `Succession.wasOutlivedBy` compares them with the time of the next. So a table, token or setting
that the next survivor is not certain of looks later than that recovery.

**Not fixed.** Taking the day off is right only while the stamps still lead by all of it, and too much would discard a change that really is later. No sure rule was found.

**Test.** The stop is now [the rule](../salvage.md), since the node has an acknowledged setting. `ConsentTest` pins it.
