# A rebuild stayed with a successor that it had filled

**Found by** a tester. A dead node's successor filled up during the copy. Its shards stayed on two copies, though another node had room.

**Cause.** The planner looked at a moving shard again only if a target had been drained or lost.

**Fix.** A target that is full is replaced if another node can take its place, and [deletes its partial copy](full-disk-was-never-freed.md). That gives it room again, so
for ten minutes it gets no replica to even out the load, and comes last among the successors in a zone.

**Cost.** A node whose disk is too small for its share is tried again every ten minutes, and at once under a new leader of the catalog.

**Test.** `FreeingRoomTest.aRebuildLeavesASuccessorThatItHasFilled`.
