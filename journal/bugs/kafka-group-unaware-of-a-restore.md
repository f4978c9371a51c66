# A Kafka consumer that joined its group anew after a restore was not told

Found by a tester. Fixed for groups that had members in the backup, and **open for the others**.

**How it showed.** A running librdkafka consumer had processed a record that a restore gave up. Its session ran out during the restore, so it joined anew, got the backup's offset, and read on with no error.

**Cause.** Only a consumer's own position shows the loss, and it drops that when it joins anew. Its requests are then those of a new process.

**Fix.** A group's record notes when it was last written with members. If a restore has followed, the next join is refused once with `TOPIC_AUTHORIZATION_FAILED`, and the
note is cleared. So does a commit clear it, since a member that can commit has kept its position. The error is in the answer to the join, where both librdkafka and the Java client
report it and can go on.

**Cost.** A field in the group's record. Such a group gets the error even if it processed nothing that was lost, and only one of its members gets it.

**Left.** A backup shows nothing of a group that was idle then, or began later. Refusing every group's first join would cover the idle ones, but would fail all that
were stopped for the backup and lost nothing. Groups that the backup lacks cannot be told from new ones.

**Tests.** Kafka's `RecoveryTest.groupThatWasReadingInTheBackupIsToldOnceWhenItJoinsAnew`. The known issue `kafka-consumer-unaware-after-restore` shows what is left.
