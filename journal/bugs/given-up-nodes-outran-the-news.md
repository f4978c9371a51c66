# Given-up nodes acknowledged writes before they heard from the survivor

**Found by** a review, and then in the simulation.

**Cause.** Their election did not wait for the comparison of catalogs.

**Fix.** They [ask around](../asking-around.md) first.

**Cost.** Up to 1 s after an outage, if a node is silent.

**Test.** `SlowSurvivorTest`. The new timing showed that a restore finished or aborted a backup's open move by chance. The move now waits for the restore's record.

**Left.** A given-up majority that reaches no node which knows of the recovery has the disks and messages of one whose third node is dead, and that one must serve. So [no fix exists](../lookalikes.md) for it; the case `given-up-nodes-serve-as-they-return` is expected to fail.
Two neighbouring cases, listed there, have neither that proof nor an attempt.
