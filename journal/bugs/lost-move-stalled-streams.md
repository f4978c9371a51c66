# Streams stalled for good after a recovered catalog had lost a move

**Found by** a tester. The catalog was recovered from a copy that had missed a resize. Groups and live readers then got nothing more, with no error,
reads until now got `BUSY`, and status was healthy.

**Cause.** The streams' home shards kept the move's fences, and no catalog leader knew of a proposal to finish or abort.

**Fix.** A shard's leader looks at its fences when it begins and when it hears of a new epoch, and reports those that its catalog does not know (`LostMoves`). The catalog
aborts that number, and any open proposal below it. Streams go on in the old layout, and cursors that have passed the lost hand-off get `CURSOR_UNSAFE`.

The same case had two more faults. A cursor of a stream that only the lost layout had now gets `CURSOR_UNSAFE` instead of `NOT_FOUND`. And a group kept its checkpoints of such
streams through a seek, so that it never worked again: a seek of all streams now removes them.

**Cost.** One message more in the protocol. A group that had heard of a lost resize to more streams needs that seek even if it had not reached the hand-off.

**Tests.** `LostFactsTest.streamsGoOnInTheLayoutFromBeforeTheLostMoves` and `aGroupThatHasPassedALostMoveIsToldAndCanBeMovedBack`.
