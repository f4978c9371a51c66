# A resize ended workers whose groups had no room

**Found by** reading the journal's own list of what remained.

**How it showed.** A resize succeeded, and workers of the feed's groups then ended with `TOO_LARGE` until other groups were dropped.

**Cause.** Groups were weighed against the heap and their shard's quota only when they took their new seats.

**Fix.** Before a resize, each node that leads groups weighs them as they will be once all have caught up with their feeds. If they do not fit, the resize is refused.

**Cost.** A resize to more streams reads every group's summary once. A node that does not answer within a second is passed over, so that it holds up no resize, and its workers can then still be ended.

**Test.** `MemoryTest.aResizeThatWouldLeaveAGroupWithoutRoomIsRefusedAndEndsNoWorker`. Three tests of what follows such a resize now shrink the heaps once it is admitted.
