# Dead nodes that were still being copied to made every node refuse its clients

**Found by** an independent test on real processes.

**How it showed.** Every shard had its majority, but all nodes answered 503 and closed Kafka connections.

**Cause.** A node took the majority of all who may have a replica, the targets of a copy included.

**Fix.** It goes by the sets that may be the voters.

**Cost.** None.

**Test.** `DeadNewcomersTest`.
