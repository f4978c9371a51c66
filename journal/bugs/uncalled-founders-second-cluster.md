# Empty founders that nobody called founded a second cluster beside the first

**Found by** a tester.

**How it showed.** The manual's way back to another history empties the founders and deletes the file `catalog` on the other nodes. If the founders started 4 s earlier, they founded a new
cluster, and the others ran on beside it with no error.

**Cause.** A founder learns of its cluster only from a caller that names it. A node without its copy of the catalog named no cluster,
nor checked the founders'.

**Fix.** A folder keeps its cluster's id in a file of its own, and the node greets with it. So it keeps
founders from founding, and stops with `WRONG_CLUSTER` and all its data if they already have. The manual says to start the nodes with data first.

**Cost.** One small file. Founders that start while no other node runs [still found a cluster](empty-founder-second-cluster.md).

**Tests.** `SecondClusterTest.nodesThatHaveLostTheirCopiesJoinNoNewCluster`. It was also suspected that nobody calls founders that were given up as lost, but
`foundersThatWereGivenUpAreStillCalledOnEmptyDisks` passes without any change.
