# A new voter that lost its disk waited for the dead node that it replaced

**Found by** the simulation, once in 2,000 runs, which then spared the disks at that moment. A dead node's successor became a voter and lost its disk before the catalog had
recorded the move. Both neighbours restarted, and the shard waited for a forced recovery with only one disk bad.

**Cause.** The catalog told the empty replica that it was to join three voters. Such a replica believes no untrusted answer until it has heard all three, since an old disk
may remember it as a voter from long ago. One of the three was dead, and the others needed its vote.

**Fix.** A newcomer becomes a voter only after the catalog has recorded that it has caught up (`CaughtUp`). From then on it counts as a possible voter, so an empty one
starts as a voter that has lost its disk. The rules of replication are the same: a leader could always put off a promotion. The simulation no longer spares the disks.

**Cost.** One more change of the catalog and about half a second for each move, which now needs the catalog's leader to go on. One field in the catalog.

**Test.** `SuccessorTest`, for a shard and for the catalog.
