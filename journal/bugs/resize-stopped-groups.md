# After a resize, groups that found no room stood still

**Found by** a tester, in the fix that counts groups against the heap.

**How it showed.** On a node of 256 MB, 100 groups read a feed that was resized from 4 to 4,096 streams. The last to grow got 503 for every page and join. 0.4.0 served them.

**Cause.** A feed's new streams counted as any other growth, which ends at a tenth of the heap, and a group with members cannot be written without them.

**Fix.** Growth by new streams may go on to a third of the heap, about 290 such groups there. 0.4.0 ran out of memory from 333. Beyond it the workers wait, and their error names the heap. The resize itself is not refused.

**Cost.** None.

**Test.** `braid.group.MemoryTest.aGroupFollowsAResizeThoughThereIsNoRoomForNewOnes`.
