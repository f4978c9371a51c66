# A move was committed although a forced recovery had lost its fence

**Found by** seed 51009668 on ff4a6057: "A reader went on from lost changes to new ones", and "A change is in the wrong stream".

**How it showed.** A move's fence stood on two replicas of the home shard. They were lost, and the shard was recovered from the third
while the move was still open. The stream's readers then ran past the move's stamp by the old layout, and afterwards the catalog
committed the new layout below them. So one stream gave a change that it no longer owned, and the gaining one can skip it.

**Cause.** `LayoutChanger` took a fence that was once acknowledged to stand for good.

**Fix.** The edit that decides a move aborts it if the catalog's recoveries differ from those before the fences were asked for. The
client sends the move again. If the decision comes first in the catalog's log, a merger that knows the recovery knows the layout too,
and one that does not is refused by the recovered shard.

**Test.** `FencesTest.aMoveWhoseFenceIsLostToAForcedRecoverySkipsNothing`, seen to fail without the fix.

**Cost.** A move beside a recovery takes a second longer.
