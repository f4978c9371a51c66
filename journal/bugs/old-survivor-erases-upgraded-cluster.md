# Across an upgrade, a recovery of 0.4.0 made nodes delete writes

**Found by** a tester.

**How it showed.** Under 0.4.0, node 1 was recovered alone and went down, and then node 0 was. Nodes 0 and 2 were upgraded and took writes. When node 1 returned, it
stopped with `CONFLICT`. At its second start the others discarded their replicas: 100 of 300 changes were left, and the cluster was healthy. After a single
recovery of 0.4.0, given-up nodes that started first and took writes discarded those with no `CONFLICT`.

**Cause.** The eras of 0.4.0 are a count and a node's id, and the catalog had no record of them. So a message of a higher one was believed, and the rules that
protect a rival, which need a record, did not apply. The catalog's epoch is a count too, so two copies of different histories mixed their facts.

**Fix.**

- A shard's leader puts such an era on record (`ShardFinder`), if the catalog's last recovery names its survivor or the shard's nodes bear it out.
- A replica that such an era has ended is always a rival, since nothing says whether its changes are later. One with a higher era that is not on record is set aside. Both stop their node.
- A replica counts as moved away only for a leader of its own era.
- Nodes greet with checksums of the recoveries that made their catalog. If each has one that the other lacks, the link is refused, and the node whose catalog has fewer replicas stops (`Forks`).
- A node that starts as a shard's only voter after any recovery serves no client until it has tried each founder.

**Cost.** Each node that was down from a recovery until after the upgrade needs `accept-recovery` or an empty folder, even if it has nothing new. If the abandoned
catalog has more replicas than the cluster's, the wrong nodes stop, with their data. Two more fields in a greeting. A lone survivor's start can take a second longer.

**What is left.** Nodes that reach nobody who knows better take writes, [as ever](cut-off-majority-during-a-recovery.md). They keep them.

**Tests.** `OldRecoveriesTest`, on disks that 0.4.0 wrote.
