# A Kafka group skipped new records if their shard was down at its first join and again at a later one

**Found by** a review.

**How it showed.** In the simulation, a shard was silent when a group first joined, and took a record with clocks that were behind. It was down again when the group rejoined, which was told that it had no offset.

**Cause.** The [rule for silent shards](silent-shard-hid-new-records.md) was missing where the shard has no leader. There the record counted as older than the group.

**Fix.** Such a group waits for the shard if it has rebalanced since it was given the topic.

**Cost.** A new group that rebalances during the outage in which it first joined waits too, if the partition has records.

**Left.** In its first generation a group is still told that it has no offset, so that it can read the other partitions. It asks just after its join, while the first outage lasts.

**Test.** `KafkaStartsTest.norDoesItIfItIsDownAgainWhenTheGroupReturns`.
