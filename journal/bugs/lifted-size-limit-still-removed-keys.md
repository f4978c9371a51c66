# A size limit that an operator had lifted still removed compacted records

**Found by** an independent test on real processes.

**How it showed.** An independent test of the fixes ran `table set --retention-size none` on a `compact,delete` topic with `retention.bytes`. Keys kept vanishing. No release had it.

**Cause.** The limit on the values followed the setting that a Kafka client had given, which the command left in place.

**Fix.** A change of the size by an operator replaces that setting, as a change of the time does.

**Cost.** None.

**Test.** `TopicSettingChangesTest.anOperatorWhoLiftsTheSizeLimitLiftsItForTheCompactedRecordsToo`.
