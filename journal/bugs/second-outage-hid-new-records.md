# A Kafka group skipped new records if their shard was down at its first join and again at a later one

**Found by** a review.

**How it showed.** In the simulation, a shard was silent when a group first joined, and took a record with clocks that were behind. It was down again when the group rejoined, which was told that it had no offset.

**Cause.** The [rule for silent shards](silent-shard-hid-new-records.md) was missing where the shard has no leader. There the record counted as older than the group.

**Fix.** Such a group waits for the shard if it has rebalanced since it was given the topic.

**Cost.** A new group that rebalances during the outage in which it first joined waits too, if the partition has records.

**Left.** In its first generation a group is still told that it has no offset, so that it can read the other partitions. It normally asks just after its join, while the first outage lasts.
One that first asks in a second outage is told the same, and skips the record. That is **open**: the surviving replica's stamps cannot tell the two cases apart, and to refuse in both would stall every new group beside an outage.
The known issue is `KnownIssuesTest.aKafkaGroupThatFirstAsksInASecondOutageSkipsNothing`, which passes with right clocks.

**Test.** `KafkaStartsTest.norDoesItIfItIsDownAgainWhenTheGroupReturns`.
