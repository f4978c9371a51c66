# MirrorMaker stalled and said that it was running

**Found by** testers: from Braid at an expired offset, and into Braid at a partition that the table lacks.

**Cause.** Its task logs any `KafkaException` of its consumer and polls again. Its producer waits for a partition without limit.

**Fix.** Its consumer gets `POSITION_OUT_OF_RANGE`, which no fetch expects, so the task fails. A MirrorMaker that does not put its role in its client id is not recognized. The manual sets `max.block.ms`. [An earlier entry](one-topic-stopped-a-mirror.md) was wrong that Connect retries that timeout: it reaches the callback, and fails the task.

**Cost.** The task's other topics stop too. An outage of over five minutes can fail a task into Braid.

**Test.** `MirrorMakerTest`: `fromBraidItFailsAtAnExpiredOffsetUntilThatIsDeleted` and `intoBraidItFailsAtAPartitionThatTheTableLacks`, in place of two expected failures.

The script for the expired offset waits for the old warning. Told to wait for the task's end too, it passed three times.
