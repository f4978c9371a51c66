# Across an upgrade, a recovery of 0.4.0 still makes nodes delete writes

**Open.** Found by a tester.

**How it shows.** Under 0.4.0, node 1 was recovered alone and went down, and then node 0 was. Nodes 0 and 2 were upgraded and took writes. When node 1 returned, it
stopped with `CONFLICT`. At its second start the others discarded their replicas: 100 of 300 changes were left, and the cluster was healthy. After a single
recovery of 0.4.0, given-up nodes that start first and take writes discard those with no `CONFLICT`.

**Cause.** The eras of 0.4.0 have no time, and the catalog has no record of them. So `ReplicaDisposer.presentTerm` believes a message of a higher one, and `isRival`,
which needs a recorded step, protects nothing.

**Why it is open.** It was found too late to test a fix, and none was tried. One seems possible: count every replica that only such a message leaves out as a rival,
the catalog's too. Its node would stop and keep its data, but each node that was down from a recovery until the upgrade would need `accept-recovery`.

**Test.** The known issue `old-survivor-erases-upgraded-cluster`, on disks that 0.4.0 wrote. It has the two recoveries, not the single one.
