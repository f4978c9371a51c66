# A node on an old folder ignored the only nodes that could tell it the news

**Found by** the simulation: seed 64008700 at ab309d0b, "A minute was not enough for service to return without node1". It was overlooked at first, and passes on later commits only because any change alters what a seed does. The system is wrong, not the checker.

**How it showed.** Of five nodes, founders 0 and 1 died in turn and were replaced. Founder 2 then started on a copy of its disk from while the cluster was forming, whose catalog had only node 0. It called nodes 0 and 1 for the whole minute. Nodes 3 and 4 called it and kept serving, so every shard ran on two copies. No data was lost.

**Cause.** Such a node can learn of the cluster only from its callers. `Founders.onGreeting` asked a caller for its catalog if the node had none, or if its catalog had formed, lacked the caller, and the process was less than 2 s old. That left out a catalog that is founded but not formed, which was the seed's case. It also left out any old folder whose node is cut off for its first 2 s.

**Fix.** A node that started with a saved catalog also asks every caller that it does not know, until it has rejoined. **Cost:** one greeting for each such link.

**Test.** `OldFolderTest` has one test for each case, and both were seen to fail without the fix. The seed passes on its own commit if node 2 asks its callers after that start. It was not tried on real processes.
