# A new Kafka group that rebalanced during an outage skipped what its healthy partitions got

**Found by** a tester.

**How it showed.** One shard had no majority. A new librdkafka group started with one member, and a second joined. Of 100 records that its healthy partitions then got, it read none, and saw no error.

**Cause.** The [fix for a second outage](second-outage-hid-new-records.md) refused the offsets of a group that had rebalanced. That holds up all of a member's partitions. After the outage the healthy ones had no offset, and began at the end of that moment.

**Fix.** That fix is undone. Its bug takes wrong clocks and two outages, and this one only an outage.

**Cost.** The older bug is open again.

**Test.** `KafkaStartsTest.newGroupThatRebalancesInAnOutageStartsAtOnce`. A review put the undone fix back, and the test failed: both partitions, the healthy one too, got `UNSTABLE_OFFSET_COMMIT`.
It shows that refusal, not the skip that follows in a real client.
