# A Kafka producer was not told of its loss in a partition that it had not used

**Found by** a review.

**How it showed.** On six real nodes, a forced recovery gave up an idempotent librdkafka producer's acknowledged record. It then wrote three records to another table, and got no error.

**Cause.** An intake whose own shard was spared refused only producers of which it had a mark in that partition.

**Fix.** It also notes how many recoveries there were at the loss, in a field that its record had already. A producer whose id counts fewer fails once in each partition that it begins.
It now notes that too when it learns of its own shard's recovery and a later one at once.

**Cost.** A producer from before a recovery gets that error even if it lost nothing or was told elsewhere, and however late it begins the partition. A kafkajs producer must then be replaced.

**Open.** The count does not tell a producer that began after a restore or recovery which [was itself lost](second-recovery-repeated-counts.md), as when one backup is restored twice.
The simulation shows that its first batch in another partition is taken. Its id would need a checksum of the last recovery. That changes what stored ids mean, and takes from the
50 random bits that keep producers apart, so it was not built.

**Tests.** `LostBatchesTest`: `aProducerIsToldOfItsLossOnceInAPartitionThatItBeginsAndANewOneIsNot` and `aProducerThatBeganBetweenTheIntakesRecoveryAndAnotherIsTold`.
`RepeatedCountsTest.aKafkaProducerFromBetweenTwoRestoresIsToldInAPartitionThatItBegins` is expected to fail.
