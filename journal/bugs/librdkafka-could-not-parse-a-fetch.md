# In an outage librdkafka could not parse the answer to a fetch

**Found by** an independent test (kafka/03).

**How it showed.** A consumer of 31 topics, 30 of them without a majority, got nothing of the healthy one.

**Cause.** Partitions with unknown ends were left out, but not their topics. librdkafka demands 25 bytes for each.

**Fix.** Emptied topics are left out too.

**Cost.** None.

**Tests.** `KafkaWatermarksTest.topicWithoutAnyKnownEndIsLeftOutForLibrdkafka`. kafka/03 passed three times, and its control once.
