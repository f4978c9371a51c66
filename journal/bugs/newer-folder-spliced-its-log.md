# A newer folder under a restore's name spliced its log into the present one

**Found by** a review. In the simulation it crashed sound nodes, or joined unnoticed.

**Cause.** Raft matched logs by terms and indexes, which both histories used.

**Fix.** [Logs are compared](../compared-logs.md) by their terms' ids.

**Cost.** Two round trips at a replica's return.

**Test.** `OtherHistoryTest`.
