# Nodes that returned after a forced recovery kept a second catalog, and served the old history

Found by a tester.

**How it showed.** Nodes 0 to 2 of six lost power, and all was recovered on the others. When they returned they were ready, skipped new
writes and showed given-up ones, for good. The three right nodes were not ready.

**Cause.** A replica learnt of a new era only from a message of its own shard. The old catalog shared no node with the new, elected a
leader, and a leader asks nobody.

**Fix.** Every poll says the asker's epoch, and a node that meets a later one fetches that copy over the same link. A replica of the
catalog compares copies with those of its children that do not poll it, at its start and then each second (`Lookout`). The copy lists
the shards' eras, so the old replicas are set aside in the turn in which it arrives. A node joins again in each epoch, so a removed one stops.
The simulation then found two old nodes that acknowledged writes for a moment, since only the third had asked anyone. So at its start a replica asks the
others' children too, and a node that learns of a recovery tells its neighbours.

**Cost.** A replica of the catalog dials each of its children that is down once a second. An idle, healthy cluster sends nothing more.

**What is left.** Old nodes do not wait for those answers, which race with their election. And those that reach no other node cannot know. See [a cut-off majority](cut-off-majority-during-a-recovery.md).

**Tests.** `TwoHistoriesTest.aReplicaSetThatReturnsWithTheOldCatalogFollowsTheRecovery`, `orStopsIfItWasRemoved` and
`aReplicaSetThatWasOnlyCutOffFollowsTheRecoveryOnceItIsHeard`, and the simulation's `LossSeries`.
