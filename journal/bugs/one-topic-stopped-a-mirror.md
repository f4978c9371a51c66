# One topic stopped a whole MirrorMaker

Found by a tester, in five forms. With a Kafka broker as the target, the first four do not happen.

| What | Cause | Now |
| --- | --- | --- |
| A topic with settings of its own | MirrorMaker creates its copy with them, Braid refuses, and the one task waits for the topic. | The manual's lines exclude the settings. |
| A mirror from Braid, a day after one into it | Its worker for heartbeats reads the old progress, which has expired. | The manual and the error name the setting that does without that worker. |
| A key in two partitions | Braid places keys itself, and cannot order the two. | **[Open](mirror-dies-on-a-key-in-two-partitions.md).** It is refused, with `INVALID_RECORD`. |
| A topic gains partitions | A table cannot, and the task's producer waits without limit. | [The task fails.](mirror-stalled-with-only-warnings.md) |
| A value of 1 MiB in Braid | With its headers it is over Kafka's default limits. | The manual's lines raise them. |

**Cost.** None.

**Test.** `MirrorMakerTest.aTopicsOwnSettingsStopNoCopyIntoBraidAndALaterMirrorFromBraidCarriesTheLargestValue`. All its tests take their lines from the manual.
