# Status said healthy while shards still had two copies in one zone

**Found by** an independent test on real processes.

**How it showed.** Right after a third zone was added, status was healthy. Without the first zone, all writes stopped.

**Cause.** A shard was compared only with its present target.

**Fix.** A shard with fewer zones than the nodes allow is a problem.

**Cost.** None.

**Test.** `NodesTest.aClusterIsNotHealthyWhileAShardCouldHaveAnotherZone`.
