# A move took the compacted records of a topic that had gone to `delete`

**Found by** an independent test on real processes.

**How it showed.** An independent test of the fixes ended a compaction with a retention of a day, and split the shards. When the ended shards were retired, the records were gone. No release had it.

**Cause.** Such records stay only while nothing from after the end of compaction is gone. A shard without its predecessors counts all before its start as gone.

**Fix.** Shards that ended after a compaction did are not retired until its records have passed their retention.

**Cost.** Ended shards stay as long as they would if those records were in their history.

**Test.** `TopicSettingChangesTest.compactedRecordsOutlastAMoveAfterTheEndOfCompaction`.
