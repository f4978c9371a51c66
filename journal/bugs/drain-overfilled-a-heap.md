# A drain could give a node more partitions than its heap holds

Found by reading the journal. A replica keeps the end of every written partition, so first writes are refused once those fill a third of the smallest heap.

**Cause.** Only writes were refused. The planner gave the replicas of a drained or lost node to the others by their number alone, so six nodes that
became three would each hold twice the limit.

**Fix.** The planner gives a node no replica that would take its written partitions past half its heap. It goes by the mean of all replicas, which the nodes' reports
already give. The status names the heap that is too small.

**Cost.** Such a drain waits, and a lost copy is not rebuilt, until a heap grows or a node is added.

**With moves** the nodes of new shards were at first still chosen without regard to their heaps. Now no planned move gives a node other nodes' slots beyond that room. Ended shards count until they are gone. An operator's own move is not checked. The mean at first counted replicas that were still being copied, which let a node take one too many.

**Test.** `TableRoomTest.aNodeIsGivenNoMoreReplicasThanItsHeapHoldsThePartitionsOf` and `SmallHeapMovesTest`.
