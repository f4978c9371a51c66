# After a recovery and then a restore, `--restored` told neither HTTP writers nor Kafka consumers

Found by a tester. Fixed for HTTP writers, and **open for Kafka offsets**.

**How it showed.** A backup from before a forced recovery was restored, and the restore was recorded. A writer whose write was lost got 200.
A consumer skipped 20 new records.

**Cause.** Both are judged by the number of recoveries, which the restore takes back. The writer knew of 13, so the restore, as number 1,
passed for known. The consumer's offset was of era 1, which the restore began a second time.

**Fix, for writers.** A restore's record has a stamp that each shard closes just then. A writer's id has a stamp from its making, and one that is
lower is refused with `WRITER_FORGOTTEN`, whatever it has counted. No clock can make this refuse a newer writer.

**Cost.** One entry in each shard for the command.

**Kafka offsets.** An offset is an era times 10^15 and a position, and the restored cluster cannot know which eras the lost history used.

| Option | Why not yet |
| --- | --- |
| A restore leaps over many eras | Only 9,223 fit, so a leap by date or chance can still hit a used one. From era 10 on, offsets are inexact in clients that hold them as doubles. |
| An era's offsets also rise by its time, 900,000 for each second | It cannot repeat, and stays small. But offsets then no longer jump by a multiple of 10^15, on which the manual, the lag meter and both checkers rely. |

The second looks right, and has not been tried.

**Test.** `LostHistoryTest.anHttpWriterThatCountedRecoveriesOfTheLostHistoryIsToldOfTheRestore`.
