# An erasure waited for the deletion of segments that never had its value

**Found by** the simulation, with seed 773024.

**How it showed.** A minute after the last fault, four erasures still waited for nodes that were "clearing their journal". Every segment that could hold the values was long gone. No value was exposed.

**Cause.** A purge counted as done only while no kept segment at all was being deleted. With a retention of a second, each node deleted a newer segment every second, and the cleanup asked every second too. So a node whose two rounds fell together was always in the middle of a deletion.

**Fix.** A purge waits only for the deletions that include one of its own segments. The seed passes with this change alone, on the build that it failed on.

A purge also waits while any copy of the spare checkpoints is being written, even a later one. That is the same kind of wait, but only on a node with a shard's only replica. It has not been seen, and is unchanged.

**Cost.** None.

**Test.** `JournalTest.aPurgeAwaitsTheDeletionOfItsOwnKeptSegmentsAndOfNoLaterOnes`.
