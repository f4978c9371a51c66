# Values that were trimmed early, or drained away, stayed in the journal for hours

**Found by** a review of the manual.

**How it showed.** With a day of retention and a size limit, a trimmed value was still in every node's journal. So were a drained node's values,
for good if it was then stopped.

**Cause.** The journal was purged only by a timer, each half of `retention`. Kept segments waited a quarter of it, however short history really was.

**Fix.** `JournalExpiry` knows how far each shard is out of the journal, and purges when a trim passes that point or a replica leaves.
Under retention by time the timer always comes first. A kept segment waits a quarter of the time that history reaches back.

**Cost.** Under a size limit, one purge each time that history has turned over, and at most one in 5 s. Kept segments may be copied sooner.

**Left.** A node that is off cannot erase anything, and one that is removed while it is off never runs again. Its owner must delete its files.
Zeroing pieces inside a kept segment at once would write every change twice.

**Test.** `ErasureTest.whatIsTrimmedBySizeLeavesTheJournalsToo` and `aNodeThatIsDrainedKeepsNoValue`. No test covers the shorter wait of kept segments.
