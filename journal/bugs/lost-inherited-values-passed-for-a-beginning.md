# A compacted topic was served without its lost records

**Found by** an independent reading of the code. A shard had lost its inherited values on all replicas, after its predecessors were retired.

**Cause.** The shard began anew, to fetch them again. That failed, and passed for a table that had begun to keep values late.

**Fix.** It begins anew only while its predecessors exist, and otherwise notes a loss.

**Cost.** None.

**Tests.** `CompactedTopicsTest.aShardThatLosesInheritedRecordsAfterTheirGiverIsRetiredSaysSo`.
