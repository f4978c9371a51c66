# A Kafka group without a commit skipped a new topic's first records, or expired ones

**Found by** testers. A default librdkafka group never got the first 11 to 24 records of a new topic. A Streams program that was given an
empty topic, and was then down for longer than the retention, skipped 100 records with no error, and `doctor` saw nothing.

**Cause.** While no record had come, the coordinator answered "no offset". The client asks for the end a moment later, and passes over what
came in between. After an expiry it gave that answer too, if the group had no commit in that very topic.

**Fix.** An empty partition starts at 0, and that start is stored as the group's offset before the member hears it. From then on no clock
decides, an expiry is an error, and the lag shows. A group that has committed progress is given an offset also in quiet partitions, in any of its
topics, but for the generation that is first given a topic.

**Cost.** A group set to `latest` gets a quiet partition's older records once, at its next restart or rebalance. A consumer that never commits
leaves offsets 0 in topics that were empty, and gets the error once their first records expire. The first start costs one more write.

**What remains.** "No offset" is still the answer for a partition with older records, if the group is new to the topic or has never committed.
`latest` asks for exactly that, `earliest` needs all records, and no request says which is set.

**Tests.** `ResumingTest`: `groupIsGivenAnOffsetInAnEmptyPartitionAndKeepsIt`, `groupThatHasCommittedIsGivenAnOffsetInEveryQuietPartitionOfAllItsTopics`.
`ExpiryTest.groupThatWasGivenTheEmptyTopicAndNeverCommittedIsTold`.

**The rest, compared (JN12).** A librdkafka group at `latest` joined a topic with older records and left, and five more came. At its restart it got none, from Braid and from Apache Kafka 4.4, in one run each.
Storing the end that it is given would cure that, and give [old records](stored-start-counted-as-progress.md) to every group that never commits, in every topic. The two send the same requests.
`KafkaStartsTest.aGroupAtTheLatestThatRestartsBeforeItsFirstCommitSkipsNothing` is expected to fail.
