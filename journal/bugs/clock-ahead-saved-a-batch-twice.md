# After a recovery, a Kafka producer saved a batch twice if its clock was ahead

**Found by** a review. It is what [an earlier fix](new-epoch-saved-twice.md) left.

**How it showed.** A producer had six batches under way when its intake's shard was recovered, and its clock was ahead by about the length of the outage. The sixth was saved twice.

**Cause.** With the marks lost, five batches were refused blindly. Further ones passed if their timestamps lay between the recovery and now, which trusts the producer's clock.
A saved batch from a clock that is ahead and a new one from a right clock are the same bytes, so no rule can pass one and refuse the other.

**Fix.** Java's client goes on at another node while batches are unanswered, so it can have five under way at each. That many are now refused, whatever their timestamps.
At first that held only for a client that gave Java's name, so any other with six under way still had one saved twice. Now it holds for every client, unless its name is
librdkafka's or that of one of Confluent's clients on it. librdkafka has five in all: with its node paused, 2.0 sent five batches there, and the same five to the next.

The same mistake was in the refusals for a producer that an intake has forgotten, which ended after five. Further batches are now refused, up to five for each node, if their
timestamps are no later than the forgotten ones', or in the future.

**Cost.** After a restore, or a recovery of its intake's shard, a running producer other than librdkafka fails five batches for each node in every partition: 15 on three nodes, and 240 on 48.
It was five. A new producer fails none, so the manual advises one.

**Tests.** `KafkaProducersTest.javasBatchesAreNotSavedAgainThoughItsClockIsAheadByTheOutage`. `UnknownProducersTest`, and `KafkaProducersTest.forgottenProducerThatHadBatchesUnderWayAtSeveralNodesSavesNoneAgain`.
`ProducerRecoveryTest` counts the real clients' failures. No real client but Java's is known to have over five under way and number them anew, so only the simulation showed the rest.
