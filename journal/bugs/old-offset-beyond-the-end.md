# An offset that 0.3.0 stored beyond the end skipped records once the topic had grown

**Found by** a review.

**How it showed.** A group had offset 4 in a partition of two records. After more were written, it resumed at 4 with no error.

**Cause.** 0.3.0 did not check commits, and an offset has no time by which to check it later.

**Fix.** The group's record has one: the stamp of its last write. An offset of an earlier release is dated by that, and compared with the partition's end
at that time when the group resumes. If it lay beyond, the group starts at that end.

**Cost.** Two more lookups for each such offset, until it is committed anew. If the clock of the group's shard was over 2 s behind at the last commit,
a sound group can get that much again.

**Limits.** The date is too late if an earlier release wrote the record again after the topic had grown. Nothing that is stored then tells the offset from a sound one.

**Test.** `KafkaStartsTest.offsetThatAnEarlierReleaseStoredBeyondTheEndSkipsNothing`.
