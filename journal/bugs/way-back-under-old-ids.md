# Going back gave a table of 0.4.0 another table's changes

**Found by** a tester.

**How it showed.** 0.4.0 recovered the catalog and then made a table. After the upgrade and `go-back`, that table had the 100 changes of a lost one.

**Cause.** The refusal went by the epoch in which ids were last handed out, and 0.4.0 recorded none.

**Fix.** An id that was handed out after the catalog's recovery shows by its stamp, and the next recovery keeps that as an epoch. [The catalog's own guard](way-back-deleted-a-table.md) refuses too.

**Cost.** None. A table that 0.4.0 made between two of its own recoveries of the catalog shows only to the second guard.

**Test.** `WayBackTest.theirChangesDoNotPassForThoseOfATableThatAnEarlierReleaseHasMadeSince`, on disks that 0.4.0 wrote. It failed without the fix.
