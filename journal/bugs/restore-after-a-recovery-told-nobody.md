# After a recovery and then a restore, `--restored` told neither HTTP writers nor Kafka consumers

Found by a tester.

**How it showed.** A backup from before a forced recovery was restored, and the restore was recorded. A writer whose write was lost got 200.
A consumer skipped 20 new records.

**Cause.** Both are judged by the number of recoveries, which the restore takes back. The writer knew of 13, so the restore, as number 1,
passed for known. The consumer's offset was of era 1, which the restore began a second time.

**Fix, for writers.** A restore's record has a stamp that each shard closes just then. A writer's id has a stamp from its making, and one that is
lower is refused with `WRITER_FORGOTTEN`, whatever it has counted. No clock can make this refuse a newer writer.

**Fix, for Kafka offsets.** The restored cluster cannot know which eras the lost history used, and only 9,223 fit. So a restore draws one of 90 million shifts, which its era and all
later ones add to their offsets. A lost offset then lies below the era's first or beyond its end, and is refused. A shift by the time would have depended on clocks.

**Cost.** One entry in each shard. Offsets no longer jump by a multiple of 10^15 after a restore. About one lost offset in 90 million is still taken for a new one, and more
in a partition of over ten million records: one in a million at a billion.

**Test.** `LostHistoryTest.anHttpWriterThatCountedRecoveriesOfTheLostHistoryIsToldOfTheRestore`, and in `RestoreTest`
`offsetsOfARecoveryThatTheBackupLacksAreRefused` and `offsetsOfAnEarlierRestoreOfTheSameBackupAreRefused`.
