# retention.bytes did not limit the compacted records of a compact,delete topic

**Found by** an independent test. A topic with a limit of 100 kB kept 5 MB.

**Cause.** The setting limited only the history.

**Fix.** A merge of all files first adds up each partition, and then drops its oldest rows for as long as the rest reach the limit. The partition's beginning moves, as for expired rows.

**Cost.** Such a merge reads the keys twice. The limit applies at the next one, so a topic can have twice as much. A topic of 0.7.0 loses nothing until one of its settings is changed.

**Tests.** `TopicSettingChangesTest.retentionBytesLimitsTheCompactedRecordsTooIfThePolicyDeletes`.
