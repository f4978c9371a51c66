# A node that missed a restore kept facts of the lost catalog

**Found by** a tester. A drained node was off during a restore, and returned on its newer folder. It kept a layout of 24 streams where the cluster had 12. The streams
that it merged stalled, so readers got 737 of 1,000 new changes while the cluster was healthy.

**Cause.** A restore takes the catalog back but kept its epoch, and within an epoch a copy gets only the facts above its version. So any lost fact stayed: a table, a layout,
a token or a setting.

**Fix.** The change that notes a restore, or records an announced one, also writes a `Branch`, numbered by the time. It is part of a copy's `Edition`, and a copy of an earlier
branch is replaced whole. A leader that restates its copy now does so before any other change, and in one entry with the note, which would otherwise wipe that copy.

A lost history can also rank higher: by a forced recovery of its catalog, or by a restore with clocks ahead. In the simulation the first kind replaced every node's copy and
stopped the restored cluster. A node that has been current now takes such a copy only from one that follows a leader, and the returning node stops with `CONFLICT`.

**Cost.** One new kind of record, and one more field in the editions that nodes send each other, in the unreleased protocol 5. After a restore each node gets the whole catalog once.

**Not changed.** A newer folder that starts before the catalog has a leader can give the cluster its catalog, since a leader cannot tell that from a restore of the catalog's nodes alone. All
nodes then agree. A node that reaches no other serves from its copy, as ever.

**Tests.** `NewerFolderTest`.
