# A Kafka consumer that is behind gets an old end in an outage (open)

**Found by** a reading of the manual (DC28).

**How it showed.** In the simulation, it was given an end below an acknowledged record.

**Cause.** Its node reports the end that it knows, when the shards do not confirm it.

**Fix.** None was built. Java's client ignores an end of -1 and keeps a still older one, so "unknown" beside records would give it a negative lag, also on a node that is merely busy. Holding the records back would stop a consumer that could still work.

**Tests.** `KafkaWatermarksTest.consumerThatIsBehindIsGivenNoOldEndWhileItsShardsDoNotAnswer`, expected to fail.
