# After a forced recovery, a shard's only copy was moved where it should have got a second

**Found by** reading the nodes' logs of a recorded run.

**How it showed.** The two given-up nodes returned a few seconds apart. Five of twelve shards then moved from the survivor to one of them, and the survivor dropped its replicas.
They stayed on one copy for some seconds longer, and were copied three times, not twice.

**Cause.** A repair waits for the emptiest node, which receives two replicas at a time. Meanwhile the other node had room, and the step that evens out the load did not ask how many copies a shard had.

**Fix.** Only a shard with three copies moves to even out the load.

**Test.** `PlacementTest.shardThatLacksCopiesGivesUpNoneToEvenOutTheLoad`.
