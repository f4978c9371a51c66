# A busy Kafka consumer's end is up to a second old (open)

**Found by** reading [kafka-answer-fields](../kafka-answer-fields.md) (JN22). A job that stops at the end can lack records that were acknowledged after it began, and before its last fetch.

**Cause.** `FetchPosition` accepts a confirmation from the second before the fetch.

**Tried.** `neededAsOf = now` in `FetchPosition.onAsked`. The test below then passed, as did the rest of `KafkaWatermarksTest`, `CostsTest` and `IdleTopicTest`.
Every fetch then asks all its shards, and its records wait for that if any partition is at its end. That cost was not measured on real nodes.
It is also only half a fix: an answer that has records gives the node's own end, so a job that stops at a lag of 0 can still stop early.

**Test.** `KafkaWatermarksTest.busyConsumersEndCoversAllThatWasAcknowledgedBeforeItsFetch`, expected to fail.
