# A Kafka consumer that joined its group anew after a restore was not told

**Found by** a tester.

**How it showed.** A running librdkafka consumer had processed a record that a restore gave up. Its session ran out during the restore, so it joined anew, got the backup's offset, and read on with no error.

**Cause.** Only a consumer's own position shows the loss, and it drops that when it joins anew. Its requests are then those of a new process. A forced recovery of the group's shard takes back offsets in the same way.

**Fix.** A group's record notes the last restore or recovery of its shard that the group is aware of. If there is a later one, the next join is refused once with `TOPIC_AUTHORIZATION_FAILED`, and the
note is renewed. So does a commit renew it, since a consumer that can commit has kept its position. A group without a record gets the same refusal [until an operator accepts new groups](empty-recovery-dropped-groups.md).
The error is in the answer to the join, where both librdkafka and the Java client report it and can go on.

A first fix told only groups that had members in the backup. But a backup shows nothing of what an idle or later group went on to read.

**Cost.** A field in the group's record, and one more request for each join. A group gets the error even if it processed nothing that was lost, or is new, and only one of its members gets it, or those that join at the same moment.

**Tests.** Kafka's `RecoveryTest.everyGroupIsToldOfARestoreOnceWhenItJoins`, and `LostGroupsTest.eachKafkaGroupOfARecoveredShardIsToldAtOneJoin`.
