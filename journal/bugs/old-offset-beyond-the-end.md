# An offset that 0.3.0 stored beyond the end skipped records once the topic had grown

**Found by** a review.

**How it showed.** A group had offset 4 in a partition of two records. After more were written, it resumed at 4 with no error.

**Cause.** 0.3.0 did not check commits, and an offset has no time by which to check it later.

**Fix.** The group's record has one: the stamp of its last write. An offset of an earlier release is dated by that, and compared with the partition's end
at that time when the group resumes. If it lay beyond, the group starts at that end.

**Cost.** Two more lookups for each such offset, until it is committed anew. If the clock of the group's shard was over 2 s behind at the last commit,
a sound group can get that much again.

**Open.** The simulation shows two cases in which the group still resumes at 4.

- An earlier release wrote the record again after the topic had grown, so the date is too late. No fix is possible: the record then has the same bytes as that of a group which read four records.
- The partition's shard has no majority when the group resumes, so the offset is given out unchecked. That also hits one that this release stored [during an outage](dead-shard-stalled-healthy-partitions.md).
  A refusal would stop every consumer that has committed in the outage, in its healthy partitions too, which is the bug that unchecked commits fixed.

**Tests.** `KafkaStartsTest.offsetThatAnEarlierReleaseStoredBeyondTheEndSkipsNothing`. Its `anOldOffsetBeyondTheEndSkipsNothingThoughItsGroupWasStoredAgain` and
`anUncheckedOffsetBeyondTheEndSkipsNothingThoughItsGroupResumesInAnOutage` are expected to fail.
