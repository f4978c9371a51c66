# After an unnamed rollback a Kafka consumer skips (open)

**Found by** independent tests, with a snapshot and with a backup of 0.4.0. The consumer got 30 of 80 new records, and no error.

**Cause.** Offsets jump only at a recorded restore. The disks are as after a power cut, and an offset carries no evidence.

**Fix.** [None keeps offsets dense](../unnamed-rollbacks.md) through ordinary restarts. Ending memberships at a cold start was tried too, and ended sound consumers. Apache Kafka skips the same records.

**Test.** `KnownIssuesTest.anOffsetFromAfterASnapshotIsRefusedThoughNobodyNamesTheRollback`, expected to fail.

**The retention** of such a snapshot applies too, and trims what a later raise would have kept. The disks are those of a power cut, after which trims must go on unattended, so [no fix keeps that promise](../unnamed-rollbacks.md#other-clients-and-the-retention). `UnnamedRollbackTest.aRetentionThatWasRaisedSinceTrimsNothing` is expected to fail.
