# A commit to a group that a restore had lost got NOT_FOUND

**Found by** the audit's `restore` scenario, on a busy machine where the backup came before the first read of an HTTP group.

**How it showed.** The consumer committed a page of the lost history, and was told that its group was new and needed a start. It was not told of the restore. In the same run,
and in one more, the checker called it broken that a Kafka group was refused one join although it had read nothing that was lost.

**Cause.** The first was the system's fault: the coordinator looked for the group before it looked at the cursors. The second was the checker's. The manual promises that
refusal whatever a group has read, since a join shows no position, and the checker took it for the refusal of an offset.

**Fix.** If the group is missing, a commit's cursors are checked as a read's would be. One that is of a lost history, or from before a restore or a recovery of the group's shard,
gets `CURSOR_UNSAFE`. A read for a missing group or stream gets that for a cursor of a lost history.

The audit records the refusal of a join under its own code. It allows it only to a group that began before the loss, and only after it. A refused offset is judged as before.
It also allows `CURSOR_UNSAFE` to a group that had got no change before the backup, which may thus lack it.

**Cost.** A commit to a missing group asks the catalog and the shards before it fails.

**Tests.** `RestoredGroupsTest.theConsumerOfAGroupThatTheBackupLacksIsToldOfTheLoss`, and five cases of the audit's `LossTest`.
