# Going from compact to delete removed every compacted key, however young

**Found by** an independent test. A topic's history was lengthened, and its policy then set to `delete` with a retention of a day. All ten keys, 20 s old, were gone, with no error.

**Cause.** The change discarded the values at once. It was allowed if the new retention was no longer than the history's rule, which says nothing of how old the history really is.

**Fix.** No setting discards values. The catalog notes the stamp at which compaction ended, and the values stand in for the history until they pass the retention or a later record is trimmed. `CompactionEndings` then gives them up. The comparison and its refusal are gone. A table that an operator keeps stays kept. See [the decision](../settings-of-latest-values.md).

**Cost.** The values' age counts from the change, so old ones stay for one more retention. The table is flushed until they are gone. The change needs cluster version 9.

**Tests.** `TopicSettingChangesTest`: `compactedRecordsOutlastTheEndOfCompactionUntilTheirRetentionIsOver`, `nothingThatIsSavedAfterTheEndOfCompactionIsCompacted`, `noPolicyRemovesTheValuesThatAnOperatorKeeps`. The random runs now change a topic's settings.
