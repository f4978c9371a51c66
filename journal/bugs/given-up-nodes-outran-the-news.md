# Given-up nodes acknowledged writes before they heard from the survivor

**Found by** a review, and then in the simulation.

**Cause.** Their election did not wait for the comparison of catalogs.

**Fix.** They [ask around](../asking-around.md) first.

**Cost.** Up to 1 s after an outage, if a node is silent.

**Test.** `SlowSurvivorTest`. The new timing showed that a restore finished or aborted a backup's open move by chance. The move now waits for the restore's record.
