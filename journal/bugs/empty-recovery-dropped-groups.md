# A recovery dropped groups, and their consumers skipped kept changes

**Found by.** A tester.

**How it showed.** All three nodes of a replica set were lost, and their shards started empty. Three of four Kafka groups had been kept there. Their
consumers started at the end, and skipped 48 records of partitions that had lost nothing. Neither the preview nor the result mentioned groups.

**Cause.** A group is kept in one shard, by its name, whichever feed it reads. After the recovery it cannot be told from a new one. A survivor that is behind, or a
restore, likewise loses the groups that were made last.

**Fix.** The preview and the result name the shards that have no log. For one retention after any recovery or restore, a shard takes every group that it does not know
for one that it may have lost. Such a group starts at the shard's safe point if it asks for `latest`. A Kafka partition without an offset starts at its
oldest record, since the coordinator is not told whether the consumer wants the earliest.

**What is left.** A lost group that first returns after the retention counts as new. Its checkpoint would have expired, but it gets no error.

| To tell that one too | Why not |
| --- | --- |
| Never end the doubt | `latest` would never work again in that shard. |
| Keep groups' names in the catalog | New groups would wait for the catalog, and every node would hold all names. On three nodes the catalog goes back with the shard, so it would not cover that. Not tried. |

**Cost.** During that retention, a group that really is new gets older changes than it asked for. Each start at `latest` takes one more request.

**Tests.** `LostGroupsTest`, and `RecoveryReportTest.aShardWithNoLogIsSaidToLoseItsGroups`.
