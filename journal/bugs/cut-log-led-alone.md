# One flipped bit made the first node of a grown cluster lead alone

**Found by** independent tests of the core and of consensus.

**How it showed.** A cluster grew from one node to three. One bit flipped in the first node's journal, in a record from before that. At its next start the node elected
itself in every shard. It acknowledged writes that were lost, sound nodes crashed with "Two leaders in a term", and its old catalog replaced the real one, so a table vanished everywhere.
The survivor of a forced recovery did the same, and so did a folder from before the growth.

**Cause.** The cut log had this node as its only voter, so there was nobody to ask. [A second guess](growth-taken-for-a-recovery.md) then gave its catalog a higher epoch.

**Fix.** `journal.end` stays where the node ceased to have an only copy, and a journal that ends before it makes its only voters blank. `OnlyVoterCheck` holds the others against
the catalog. See [the decision](../only-voters.md). An operator can still recover from such a log by force.

**Cost.** One more small file on every node. An only voter starts up to 1 s later if a node that the catalog names is silent, or if its folder is a copy.

**Test.** `GrowthTest`: five cases, and 24 runs in which one or two nodes grow to three under random faults, and a random bit of the journal then flips three times. Without the fixes 17 of the 24 failed.

**Left.** See the end of the decision. A disk that is rolled back to when its node was alone, lists only itself and hears nobody is that of a single node after a power cut, which must serve. So [no fix exists](../lookalikes.md) for it, and its test in `LookalikesTest` is expected to fail.
