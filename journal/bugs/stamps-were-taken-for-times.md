# Once the clocks had gone back, Kafka groups skipped records

**Found by** a tester.

**How it showed.** All clocks were ten minutes ahead for a moment. Later a new group joined a topic and stopped, and ten records were written. It returned and got none.
A group also resumed at an offset that had been stored beyond the end during an outage, and skipped the records before it.

**Cause.** [Stamps can lead the clocks](all-clocks-misdated-later-changes.md). A group's beginning and the date of an unchecked offset are milliseconds of stamps, but were
searched for as times, so the lead counted twice. And an offset was not checked while the partition's stamps were 2 s ahead of the coordinator's clock,
which with a lead is always, and also if only that clock is behind.

**Fix.** These searches, and that for a live consumer, go by stamps (`Goal.STAMP_TIME`). The check of an offset reads no clock.

**Cost.** An offset of an earlier release is dated by its group's shard. If that shard's stamps were over 2 s behind the partition's at the last commit, the group
can get that much again, now also while the partition's stamps are still ahead of the clock. Offsets of this release are dated by a line through all shards.

**Test.** `KafkaStartsTest.newRecordsAreKnownThoughTheStampsLeadTheClocks` and `uncheckedOffsetBeyondTheEndSkipsNothingAfterClocksWentBack`.
