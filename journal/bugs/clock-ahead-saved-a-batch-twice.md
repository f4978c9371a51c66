# After a recovery, Java's producer saved a batch twice if its clock was ahead

**Found by** a review. It is what [an earlier fix](new-epoch-saved-twice.md) left.

**How it showed.** A producer had six batches under way when its intake's shard was recovered, and its clock was ahead by about the length of the outage. The sixth was saved twice.

**Cause.** With the marks lost, five batches were refused blindly. Further ones passed if their timestamps lay between the recovery and now, which trusts the producer's clock.
A saved batch from a clock that is ahead and a new one from a right clock are the same bytes, so no rule can pass one and refuse the other.

**Fix.** Java's client goes on at another node while batches are unanswered, so it can have five under way at each. That many are now refused, whatever their timestamps.
The frontend knows the client by the name that it gives, as it has since release 2.4. Other clients are judged as before, since five is all that librdkafka should have.

**Cost.** After a restore, or a recovery of its intake's shard, a running Java producer fails five batches for each node in every partition: 15 on three nodes, and 240 on 48.
It was five. A new producer fails none, so the manual advises one.

**Tests.** `KafkaProducersTest.javasBatchesAreNotSavedAgainThoughItsClockIsAheadByTheOutage`. `ProducerRecoveryTest` counts the real client's failures.
