# A burst of groups, or growth in small steps, passed the heap's room

**Found by** the groups' `MemoryTest`, which was then eased, and a review.

**How it showed.** Nodes admitted two thirds more groups than their room. A group that grew by under 1 KiB at a time was never refused.

**Cause.** Leaders admit groups into the same room, and hear of each other's late.

**Fix.** For half a second after it has admitted any, a leader takes only its part of the free room, and further groups wait. Slight growth ends where the groups' stored bytes reach an eighth of the heap; a group may still fill its last KiB.

**Cost.** The last groups of a burst wait some seconds. The room can be passed by one group for each other leader.

**Test.** The groups' `MemoryTest`; both cases failed first.
