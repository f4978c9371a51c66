# A group missed a tombstone of a compacted topic without an error

**Found by** a reading of this journal, and an independent test. In that, a table with `--keep latest` was made a compacted topic, and an expired group then went on past a delete that was 30 s old.

**Cause.** Nothing recorded that a delete had been given up.

**Fix.** A shard notes each partition's last such delete, and when the values that it hid were last readable. A committed offset notes when it was first reached. A consumer that asks for an older offset before that delete is refused. A pinned table also keeps its deletes until their trim. The fetch cannot be refused, since a new consumer sends the same one. So consumers without a group, and those that keep running, are still [not told](../../docs/limits.md).

**Cost.** A few bytes for each offset in such topics. A group whose offset has stood for `delete.retention.ms` needs that partition's shard to resume. Offsets of 0.7.0 have no time, and pass until their next commit.

**Tests.** `CompactedGroupsTest`: `aGroupThatHasMissedATombstoneIsToldUntilItIsMoved`, `aGroupIsToldOfADeleteThatWentBeforeItsTopicWasCompacted`, `aGroupThatBeganAfterATombstoneHadGoneResumesBeforeIt`. `TopicSettingChangesTest.aDeleteThatIsStillInTheHistoryWhenCompactionBeginsIsKept`.
