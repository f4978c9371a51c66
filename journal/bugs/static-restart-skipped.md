# A static Kafka member that restarted skipped what had come to a topic without commits

**Found by** a tester, from reading. A Java consumer with a `group.instance.id` read two topics and committed in one. After a restart it never got
the 20 records that had come to the other meanwhile.

**Cause.** A group that has committed is [given an offset in quiet partitions](group-without-a-commit-skipped.md), but not by the generation that is first given
the topic, whose members still know their positions. A static member restarts without a new generation. It was told "no offset" again, and went to the end.

**Fix.** A static member's restart ends that exception for the topics of its share, as a rebalance does. That is stored before its join is answered.

**Cost.** As after a rebalance, a member that is set to `latest` gets such a partition's older records once. The format is unchanged, and there is still no rebalance.

**Test.** `ResumingTest.staticMemberThatRestartsGetsWhatCameMeanwhileToATopicWithoutACommit`.
