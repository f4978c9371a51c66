# A seek left out a Kafka group's quiet topic, and a rewind then made it skip

**Found by** a tester.

**How it showed.** A librdkafka group read two topics and had committed in one. After `group seek --to earliest` it got 0 of 20 new records of the other, with no error. After `--to latest` it got all of them.

**Cause.** A seek took only the topics with offsets. And a group showed that it resumes, and is not new, only by an offset above 0, which the rewind removed.

**Fix.** A group's record lists the topics that it was given, and a seek of all streams moves those that still exist. The record also remembers progress that a rewind has removed, whoever made it.

**Cost.** Two fields at the end of the record.

**Test.** `KafkaStartsTest.seekMovesATopicWithoutCommitsToo` and `groupThatIsRewoundInOneTopicStillResumesInAQuietOne`.
A review saw each fail without its half of the fix.
