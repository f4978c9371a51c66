# One live partition starved a Kafka consumer's others

**Found by** an independent test with kafka-python.

**How it showed.** With 64 KiB for each partition, or one large record, one partition was up to date after 60 s and the others had given almost nothing.

**Cause.** A batch above the fetch's limits is taken only as the first of an answer, and answers were filled in the order of the request.

**Fix.** [The partition that has gone longest without records goes first](../oldest-first.md).

**Cost.** A sort for each fetch, and a number for each partition that a connection has read.

**Test.** `KafkaFetchesTest.everyPartitionGetsItsTurnThoughOnlyOneBatchFitsAndTheFirstAlwaysHasRecords`.
