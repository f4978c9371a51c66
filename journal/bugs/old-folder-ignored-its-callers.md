# A node on an old folder ignored the only nodes that could tell it the news

**Found by** the simulation: seed 64008700 at ab309d0b, "A minute was not enough for service to return without node1". It was overlooked at first, and passes on later commits only because any change alters what a seed does. The system is wrong, not the checker.

**How it showed.** Of five nodes, founders 0 and 1 died in turn and were replaced. Founder 2 then started on a copy of its disk from while the cluster was forming, whose catalog had only node 0. It called nodes 0 and 1 for the whole minute. Nodes 3 and 4 called it and kept serving, so every shard ran on two copies. No data was lost.

**Cause.** Such a node can learn of the cluster only from its callers. `Founders.onGreeting` asks a caller for its catalog if the node has none, or if its catalog has formed, lacks the caller, and the process is less than 2 s old. That leaves out a catalog that is founded but not formed, which was the seed's case. It also leaves out any old folder whose node is cut off for its first 2 s.

**Fix.** None yet. An empty folder ends the wait, and so does the return of a founder.

**Test.** Two tests of `OldFolderTest` are expected to fail, one for each case. It was not tried on real processes.
