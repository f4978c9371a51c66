# On an only copy, losing the mark hid the loss of the journal's end

**Found by** a review of [an earlier fix](damage-passed-as-a-torn-write.md), and reproduced in the simulation.

**How it showed.** A single node lacked `journal.end` and the end of its journal. It started without a word, and without acknowledged writes.

**Cause.** A folder could rightly have no mark, so a missing one was ignored.

**Fix.** Every node saves a mark before any header of stored version 4, and keeps one. A node with an only voter refuses to start without it.

**Cost.** On such a node, damage to that file alone needs `accept-loss` and the record of a restore, though nothing is lost.

**Test.** `SoleCopyTest.theLossOfTheMarkTogetherWithTheJournalsEndStopsTheStart`.

**Left.** The first start after an upgrade cannot know whether there was a mark.
