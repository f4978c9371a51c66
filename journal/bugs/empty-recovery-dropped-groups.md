# A shard that was recovered empty dropped its groups unannounced

Found by a tester. **Now announced; the skip is open.**

**How it showed.** All three nodes of a replica set were lost, and their shards started empty. Three of four Kafka groups had been kept there. Their
consumers started at the end, and skipped 48 records of partitions that had lost nothing. Neither the preview nor the result mentioned groups.

**Cause.** A group is kept in one shard, by its name, whichever feed it reads. After the recovery it cannot be told from a new one.

**Fix so far.** The preview and the result name the shards that have no log, say that their groups are lost, and say to seek those groups first.

**What is left.** A consumer that starts before that is a new group, and with `latest` it skips. The names of the lost groups are gone with the shard. So the
coordinator of a shard that was recovered empty would have to start every unknown group at the earliest change, until the retention has passed. That has not been tried.

**Test.** `RecoveryReportTest.aShardWithNoLogIsSaidToLoseItsGroups`.
