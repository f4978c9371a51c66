# A Kafka group skipped records in a partition that retention had emptied

**Found by** a tester.

**How it showed.** A group subscribed to a topic whose records had all expired, and stopped. It never got the 100 that were written next.

**Cause.** "Empty" and "all its records came later" were counted from the partition's first record ever, and not from its oldest kept one.

**Fix.** Both go by the oldest kept record, and that start is stored as the group's offset.

**Cost.** One more lookup at a group's start.

**Test.** `KafkaStartsTest.groupKeepsItsStartInAPartitionThatRetentionHasEmptied`.
