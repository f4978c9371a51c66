# A recovery dropped groups, and their consumers skipped kept changes

**Found by.** A tester.

**How it showed.** All three nodes of a replica set were lost, and their shards started empty. Three of four Kafka groups had been kept there. Their
consumers started at the end, and skipped 48 records of partitions that had lost nothing. Neither the preview nor the result mentioned groups.

**Cause.** A group is kept in one shard, by its name, whichever feed it reads. After the recovery it cannot be told from a new one. A survivor that is behind, or a
restore, likewise loses the groups that were made last. Nor would names in the catalog tell: it goes back with the shards.

**Fix.** After a recovery or a restore, a shard takes every group that it does not know for one that it may have lost. The group starts before all that it can have left unprocessed:
at the shard's safe point if it asks for `latest`, and at the feed's first change if it asks for `earliest`. A Kafka partition without an offset starts at its oldest
record. If a change has expired since that start, or for Kafka since the safe point, the consumer gets the error of an expired checkpoint, and a seek mends it.

A first fix ended the doubt after one retention, and moved the start up to what was kept. A group that came later, or was far behind, then still skipped with no error. No time proves that every
consumer is back, so now only an operator ends the doubt, with `braid group accept-new`. The catalog notes the last recovery that this covers.

**Cost.** Until that command, a group that really is new gets older changes than it asked for, or an error, which at `earliest` comes as soon as the feed has
lost any change to retention. A new group's start takes one more request. There is one more kind of record in the catalog, and two more messages.

**Tests.** `LostGroupsTest`, and `RecoveryReportTest.aShardWithNoLogIsSaidToLoseItsGroups`.
