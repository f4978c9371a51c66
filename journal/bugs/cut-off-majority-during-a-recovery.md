# A majority that is cut off acknowledges writes during a forced recovery

Found by a review. **Narrowed; the rest has no fix.**

**How it shows.** An operator forces a recovery while the missing nodes are not stopped but cut off, together with some clients. They still
have a majority, acknowledge writes, and lose them when the cut heals.

**What was fixed.** They used to go on until a message of the same shard reached them, which could be never. Now they stop serving as soon
as they reach any node that knows of the recovery, and their replicas are deleted only once the new era is seen to hold the shard. See
[the second catalog](returning-nodes-kept-a-second-catalog.md). If they have taken writes since the recovery, [they stop and keep those](writes-after-a-recovery-deleted.md).

The operator may see more than the survivor does. So the command now asks each silent node itself, and fails with `CONFLICT` if one sees a leader of the
shard and not the survivor. Before, it went ahead on the very machine from which the majority was taking writes.

**Cost.** A recovery waits for the operator's connections to the missing nodes to fail, which takes seconds if their packets vanish.

**Why no more is possible.** What is left is a majority that neither the survivor nor the operator reaches. To two nodes of three, a third that is cut off and recovered looks the same as one that is dead. They must go on
in the second case, or one failure would stop a shard. So they go on in the first. The survivor cannot tell cut-off nodes from dead ones either,
which is why it takes an operator's word. After that there are two logs with acknowledged writes at the same positions, and a shard can keep one.
The manual asks the operator to make sure that the missing nodes are stopped.

**Tests.** `RecoverAllTest.nodesThatAreOnlyCutOffAreNotGivenUpWhileTheOperatorReachesThem`, and for the rest the known issue's test and
`TwoHistoriesTest.aReplicaSetThatWasOnlyCutOffFollowsTheRecoveryOnceItIsHeard`.
