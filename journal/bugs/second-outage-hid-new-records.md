# A Kafka group skipped new records if their shard was down at its first join and again at a later one

**Found by** a review.

**How it showed.** In the simulation, a shard was silent when a group first joined, and took a record with clocks that were behind. It was down again when the group rejoined, which was told that it had no offset.

**Cause.** The [rule for silent shards](silent-shard-hid-new-records.md) was missing where the shard has no leader. There the record counted as older than the group.

**Fix.** None: this is **open**, whether the group first asks in the second outage or rejoins in it. The surviving replica's stamps cannot tell such a record from one that is older than the group.

**Tried.**

- To make a group wait that has rebalanced. That [skipped records in an ordinary outage](forming-group-skipped-healthy-partitions.md), and is undone.
- To answer offset 0 for every silent partition. That cures the known issue's test, and fails `KafkaStartsTest.newGroupStartsThoughOnePartitionHasNoMajority`: every new group beside an outage would read the history.
  Where retention has removed a record, offset 0 would also get a final error.

Not tried: to compare, by monotonic clocks, how long ago the group joined and the survivor applied its last change. That changes two messages.

**Test.** `KnownIssuesTest.aKafkaGroupThatFirstAsksInASecondOutageSkipsNothing`, which passes with right clocks, and `KafkaStartsTest.norDoesItIfItIsDownAgainWhenTheGroupReturns`. Both are expected to fail.
