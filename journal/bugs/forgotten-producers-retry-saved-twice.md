# A forgotten Kafka producer's first batch was saved twice

**Found by** a review. It is what [an earlier fix](quiet-producer-not-told.md) left.

**How it showed.** A producer's first batch for a partition was saved, and 64,000 other producers wrote over two hours. The batch came again, and was saved again.

**Cause.** An intake keeps hashes of the last 32,768 or so marks that it has forgotten. A batch with number 0 and no hash passed for a new producer's.

**Fix.** Each bucket of hashes keeps the highest timestamp of all the marks that it has had. Once it is full, a batch without a mark is refused unless it is later than that,
since a retry has its old timestamps. So that a new producer can still backfill, the node that gives out an id tells the intakes' nodes. For 15 minutes they know that it cannot
have been forgotten. No clock is trusted: a wrong timestamp or a lost notice only costs errors. kafkajs dates a retry anew, so [its own limits](kafkajs-keyless-retry.md) apply.

Ids that rise would need no timestamps. They have too few bits for both a time and the randomness that keeps them apart after a restore.

**Cost.** At an intake that has forgotten so many, a producer that is older than 15 minutes fails five batches when it begins a partition with old timestamps.
A bucket has one more field at its end, and a new id costs a message to each node with an intake.

**Test.** `KafkaProducersTest.retryIsRefusedHoweverManyProducersCameSinceAndNewOnesAreNot`.
