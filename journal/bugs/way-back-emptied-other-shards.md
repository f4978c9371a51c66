# The manual's way back to another history destroyed the other shards

**Found by** a review, and repeated on real nodes.

**How it showed.** Of six nodes, 3 to 5 were given up, took writes later, and stopped with `CONFLICT`. To keep their history, the manual said to empty the nodes that the
message named, 0 to 2, and to delete the file `catalog` on the others. That removed every copy of the catalog and of shards 0 to 5, and no cluster came up again.

**Cause.** The steps were written for stopped nodes that had been a whole cluster, and tested only so.

**Fix.** The manual gives that condition, and has folders moved away and not emptied. For some shards it has another way, which empties nothing: with the other history's
nodes stopped, a forced recovery takes the logs that were set aside. The stopped nodes need `accept-recovery` for it, since one whose log ends under an earlier leader
than the survivor's would stop again midway.

**Cost.** None in the code. That way usually takes a recovery of the catalog, with what follows from one.

**Test.** `TwoHistoriesTest.theWayBackForSomeShardsKeepsTheOthers` follows the new steps.
