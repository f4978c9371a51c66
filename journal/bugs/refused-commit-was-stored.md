# A refused Kafka commit sent its group back to offset 0

**Found by** a tester. A tool had committed in a feed that was then made anew. The group got to 20 in the new feed, the tool's next commit
was refused, and the group was at 0.

**Cause.** An offset of a dropped feed is stored, so that a group with no other starts the new feed at its beginning. It also replaced sound ones.

**Fix.** It is stored only where the group has no offset, and the rest of a refused request is not stored at all.
Its era shows such an offset also on a new connection.

**Cost.** None.

**Test.** `ResumingTest.refusedCommitLeavesTheGroupWhereItIsInTheNewFeed`.
