# A Kafka consumer that was older than the retention could never read a topic that it added

**Found by** a tester.

**How it showed.** Every partition of the added topic gave `TOPIC_AUTHORIZATION_FAILED`, also after a restart. No fault was needed.

**Cause.** A topic was dated by the first join of the member that was given it, since a pattern may find it late. Records since then had expired, so the group was told that it had missed them.

**Fix.** Every join draws a line. A topic keeps the line of the join in which it was first given too, and the group has no claim to what had expired before that.
At first only a join that named a further topic counted. A tester then found that Kafka's Java client names topics that do not exist yet.

**Cost.** Each rebalance closes every shard twice, and waits a second for one that is silent.

**Test.** `KafkaStartsTest.memberThatIsOlderThanTheRetentionCanAddATopic` and `memberThatHasWaitedForLongerThanTheRetentionGetsItsTopic`.
Both fail without the later line: the group is sent to offset 0.
