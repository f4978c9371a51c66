# A Kafka consumer that is behind got an old end in an outage

**Found by** a reading of the manual (DC28).

**How it showed.** In the simulation, it was given an end below an acknowledged record.

**Cause.** Its node reports the end that it knows, when the shards do not confirm it.

**Fix.** It gets [no records without a confirmed end](busy-consumers-end-is-old.md). Java's client ignores an end of -1 and keeps a still older one, so "unknown" beside records would give it a negative lag, also on a node that is merely busy. 

**Cost.** In an outage, a consumer no longer gets the records that its node had read ahead.

**Tests.** `KafkaWatermarksTest.consumerThatIsBehindIsGivenNoOldEndWhileItsShardsDoNotAnswer`, which was expected to fail.

**Open.** An idle partition may cause no reads, so its log start only counts trimmed changes. That is too low while one shard keeps a change older than another's trimmed one. `KafkaWatermarksTest.soDoesThatOfAnIdlePartitionOfSeveralShards` is expected to fail.

The exact count was built first, and [broke the promise that an idle partition is never read](idle-topic-was-read.md). To report "unknown" until a consumer moves was not tried, nor to store the count at each trim. Apache Kafka has no such partitions.
