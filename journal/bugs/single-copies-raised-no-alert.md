# Shards with one copy raised no alert

**Found by** a tester of the operator's tools. After a recovery from one node of three, `braid_cluster_shards_short_of_a_copy` was 0 and the doctor was silent on it.

**Cause.** Both counted only shards that wait for a listed replica, and a recovery lists just its survivor.

**Fix.** They also count shards with fewer replicas than three, or than the nodes that are not draining. Lost nodes count, so the alert lasts.

**Cost.** The metric is also above 0 while a cluster of one or two grows.

**Test.** `AfterARecoveryTest.singleCopiesAreReportedEvenOnceTheOtherNodesCountAsLost`.
