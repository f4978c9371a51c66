# A node on a new disk was ready while it reached nobody

**Found by** an independent test on real processes.

**How it showed.** `/ready` answered 200, so a disruption budget let the next pod go, and all writes stopped.

**Cause.** Any node without a catalog counted as waiting for a new cluster after 5 s.

**Fix.** That takes evidence: every founder has answered, and none has data.

**Cost.** An orchestrator that starts a node only once the one before is ready cannot found a cluster. It could not restart one either, as the manual said. Two tests that founded a cluster in that way now start the founders together.

**Test.** `FormingTest.anEmptyNodeThatDoesNotHearAllFoundersIsNeverReady`.
