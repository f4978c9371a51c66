# A topic that was deleted, or made again, failed its running clients

**Found by** an independent test. An idempotent producer stalled for 10 s and then failed a new batch. A connection that had committed in the old topic could never commit in the new one. `kafka-consumer-groups` failed for every group with an offset in a deleted topic.

**Cause.** A producer goes on counting by the topic's name, while the new table expected 0. A connection labelled all its commits with the first feed that it had met. A list of all offsets had those of dropped topics.

**Fix.** In a table that has taken a dropped one's name, an unknown producer may begin at any number once it has sent that batch three times in a second or more. Its mark keeps that number, so that an earlier batch gets an error and no acknowledgement. Taking the first batch at once, as Kafka does, would fail new producers whose batches overtake each other. An offset that exists in such a feed is of that feed. The list leaves dropped partitions out.

**Cost.** Such a producer waits a second for each partition, once. Until the cluster has version 9 it fails as before.

**Test.** `RemadeTopicTest`.
