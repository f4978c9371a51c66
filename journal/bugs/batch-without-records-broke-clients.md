# A batch without records made clients spin, fail or read everything again

**Found by** two independent tests. At the end of a compacted partition whose last record had been a delete, kafkajs and sarama fetched without pause, kafka-python raised, and kafka-go went back to offset 1 for ever.

**Cause.** Such a partition ended with an empty batch, which only some clients move past.

**Fix.** A partition keeps its last row, even a tombstone, as on Kafka. Where 0.7.0 has removed it, or it had no key, only Java's client and librdkafka get the empty batch. The others wait. Merely delaying the batch was built first, and would have left kafka-go's repeats.

**Cost.** A deleted key's name stays until its partition has a later record. Clients that wait show a lag until then.

**Tests.** `CompactedTopicsTest.aPartitionKeepsItsLastRecordThoughThatIsAnOldTombstone`, `CompactedSeeksTest.onlyAClientThatMovesPastABatchWithoutRecordsIsSentOne`.
