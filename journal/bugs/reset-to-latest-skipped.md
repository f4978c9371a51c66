# A Kafka group that kafkajs had reset to the latest skipped later records

**Found by** a tester, from reading. With real clients, a group that was reset got none of the 20 records that came before its next start.

**Cause.** kafkajs resets a group by committing -1, which was stored and answered as it came. Clients take it for "no offset" and ask for the end of
their own moment. kafkajs and librdkafka commit nothing for a quiet partition, so that happened again at every start.

**Fix.** A commit of -1 stores the partition's end, as one of -2 stores its beginning. That is also how kafkajs's `fetchOffsets` resolves the two.
A negative offset that an earlier release stored counts as no commit, so the rules for quiet partitions apply to it.

**Cost.** On Kafka, -1 leaves the start to `auto.offset.reset`. A program that commits it to clear an offset must delete the offset instead.
A group with a stored -1 may get that partition's older records once.

**Tests.** `ResumingTest.groupThatKafkajsResetsToTheLatestGetsWhatComesAfterTheReset`. `KafkaStartsTest`: `commitOfMinusOneIsTheEndOfThatMoment`,
`negativeOffsetOfAnEarlierReleaseCountsAsNoCommit`.
