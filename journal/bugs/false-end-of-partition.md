# A Kafka consumer was told that it was at a partition's end while older records waited

**Found by** a tester. A librdkafka consumer kept its connection, rested for 7 s, and read up to `_PARTITION_EOF`. In 9 of 24
partitions that came 20,000 records early. A job that reads "to the end" stopped there with no error.

**Cause.** A fetch reported the highest end that its node had heard of. Only a connection's first fetch asked the shards. After a rest the
node knew only that old end, and answered as soon as any other partition had a record. The simulation showed the same with no rest at all:
one partition's newest page can come a moment after another's.

**Fix.** An end that equals the consumer's offset is reported only if the shards gave it after the consumer asked for that offset (`Place`,
`EndChecks`). Otherwise the answer says -1, which clients ignore. The shards are asked after a rest, and when a partition has given nothing for 250 ms.
The first question at an offset commits an entry, so that a deposed leader cannot answer it.

**Cost.** An idle partition costs a message to each of its shards for each fetch, at most four times a second for a consumer, and consumers
on one node share a question. Such an answer is held for that round trip, at most 100 ms. Beside a busy partition, a quiet one's end is -1 in most answers.

**Test.** `KafkaFetchesTest.consumerIsToldThatItIsAtTheEndOnlyWhenItHasEveryAcknowledgedRecord`.
