# An idle Kafka consumer polled each of its partitions

**Found by** independent tests of Kafka clients and of reads.

**How it showed.** One idle consumer of 4,096 partitions cost three nodes 1.2 cores. Under light writes, 141 of 1,500 records came over a second late.

**Cause.** Each fetch confirmed each partition's high watermark with a question of its own to each of its shards, 8,000 a second in all. Every 10 s it also asked for each log start.

**Fix.** A frontend asks each shard once for a whole topic: which streams have changed after the last answer's stamp (`ShardEnds`, `ChangedEnds`)? The rules for an answer's age are as before.
The answer also says how far the shard has trimmed, and an idle partition's log start is asked for only when that has moved. The same run now takes 0.31 cores, and no record is late.

The live subscription could not serve: it may come from a replica that is behind, so its silence proves nothing. One question for all shards would let one shard's outage hide every end.

**Cost.** Three new messages. A shard's leader must have heard of the feed.

**Test.** `IdleTopicTest.aWaitingConsumerOfAWideTopicCausesNoLookAndNoQuestionForEachPartition`.

**Left.** After a trim, each fetched partition of that shard that still has records asks for its start, at most once in 10 s. Opening a partition still decodes its feed's record.
