# No alert fired while hung disks or held shards stopped all writes

**Found by** an independent test on real processes.

**How it showed.** After over two minutes of failing writes, `braid_cluster_unavailable` was 0 on every node, and the page had no finding.

**Cause.** The last healthy survey stood for as long as a cheaper sighting agreed, and that knew nothing of hung disks or held shards.

**Fix.** A survey stands for 30 s at most, so no trouble that a sighting lacks can hide for good. A sighting now has those two as well.

**Cost.** One survey in 30 s while somebody scrapes or views a healthy cluster.

**Test.** `MonitorTest.theMetricsTellOfHungDisksThoughNoLeaderHasChanged` and `AnnouncedShardsTest.theMetricsTellOfOneThatIsHeldThoughNoScrapeSawItsRestart`.
