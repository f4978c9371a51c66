# In a small cluster, `node remove` passed over a node's lost files

**Found by** an independent test on real nodes.

**How it showed.** A returned node had the only copy of 50 lost changes. It was removed without `--force`, and the operator was told to delete its folder.

**Cause.** With too few other nodes the guards were skipped, since the drain would be refused. A node without replicas needs no drain.

**Fix.** They are skipped only for a node that holds replicas. It costs nothing.

**Test.** `LostFilesTest.aNodeWithLostFilesAndNoReplicasIsNotRemovedFromASmallCluster`.
