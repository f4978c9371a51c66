# A leader was called safe to stop while its followers could not reach each other

**Found by** a tester. With 12 nodes, only the link between two followers was cut. Status was healthy, and `node safe-to-stop` approved their
leader. After its stop six shards had no leader.

**Cause.** Status looked only at each leader's links. From 12 nodes up one node leads a whole replica set, so no leader uses the third link.

**Fix.** Each node's report names the voters that it does not reach. The copies that would remain count only if they reach each other.
Status and the doctor name the two nodes, and the cluster is not healthy.

**Cost.** One field at the end of `Report`. A cut between two nodes of an earlier release stays unseen.

**Test.** `CutFollowersTest`, with a cut one way and both ways.
