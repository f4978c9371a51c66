# A join of Kafka Streams could not restore a quiet partition

**Found by** an independent test. Every instance that took the task over died with `TopicAuthorizationException`.

**Cause.** Braid refused Streams the beginning of any trimmed topic that is not compacted. But Streams makes a join's changelogs so on purpose.

**Fix.** Only a topic that states no `cleanup.policy` is refused.

**Cost.** A call to the catalog when such a consumer seeks to a trimmed beginning.

**Test.** `RestoredStateTest`.
