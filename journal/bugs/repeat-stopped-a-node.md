# A given-up node stopped with nothing to salvage

**Found by** seed 63003703 on 97ffea8a.

**Cause.** Its log ended in a part that a new leader had fetched again. The comparison counted that as a change.

**Fix.** It leaves out batches that the replica has already saved.

**Cost.** None.

**Test.** `GivenUpNodesTest.aNodeRejoinsWhoseLogEndsInARepeatOfAKeptBatch`.
