# Each node of a cut-off zone held a call for 3 s

**Found by** an independent test on real processes.

**How it showed.** While the nodes of a zone heard only each other, a third of new readers waited 4 to 7 s.

**Cause.** A call to a shard gave up early only if no peer at all answered.

**Fix.** It also gives up if the node lacks that shard's majority and knows that others serve better.

**Cost.** None. Such a reader still waits one second for the catalog.

**Test.** `CutOffTest.newReadersLeaveAZoneWhoseNodesHearOnlyEachOther`. The script's longest wait fell to 1.1 s.
