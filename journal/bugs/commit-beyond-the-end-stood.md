# A commit beyond the end, made in an outage, stood

**Found by** a reading of the manual (DC5), and shown by suspects/14.

**How it showed.** A group committed 50 in a partition of 10 records that had no majority, and later skipped 40.

**Cause.** The offset was stored unchecked, and judged by stamps that the silent shard had not closed.

**Fix.** Such a commit [needs a witness](../commits-in-an-outage.md). Offsets that earlier releases stored unchecked are still judged by stamps. If records since their commit have expired, the group now gets the error; before, the offset stood.

**Cost.** See that entry.

**Tests.** `KafkaStartsTest`: `aCommitBeyondTheEndSkipsNothingThoughTheClocksOfItsShardAreBehind`, `storedOffsetCanBeCommittedAgainThoughNoReplicaIsLeft` and `norDoesItOnceRecordsBeforeItHaveExpired`. suspects/14 passed three times, and its control once.
