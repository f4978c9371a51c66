# A Kafka group that used assign() skipped what came to its quiet partitions

**Found by** a tester.

**How it showed.** A librdkafka consumer with a `group.id` and `assign()` read one record and stopped. Of the next 100 it got the 29 of that partition, with no error.

**Cause.** Only a member's assignment told Braid that a group reads a topic. So the other partitions got "no offset", which means the end.

**Fix.** A commit by a consumer that is no member also begins the group in its topic. A group of an earlier release that has progress but no beginning gets the oldest offset.

**Cost.** The first such commit in a topic takes two more round trips and another write. A group whose offsets were set in only some partitions reads the others from their oldest record.

**Test.** `KafkaStartsTest.groupWithoutMembersResumesInItsQuietPartitions`.
