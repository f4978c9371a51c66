# A cluster counted as unhealthy for minutes after a slowdown

**Found by** the audit. After a node's third slow spell the cluster was not healthy for over a minute, though it served and had every copy. `awaitReady` waited as long.

**Cause.** Each relapse doubles the time for which a slow node gets no leaderships, up to 16 minutes. Status held that against the cluster: "not led by the preferred node yet".

**Fix.** A node that has kept up for 15 s, which ends a first mark, says so in its report. Status then expects the leader that the handover has chosen. The mark itself stays
as long as before, so that a node which is slow only under load does not flap, and the doctor still names it.

**Cost.** One field in a node's report.

**Test.** `SlowNodesTest.theClusterIsHealthyAsSoonAfterARelapseAsAfterTheFirstSpell`.
