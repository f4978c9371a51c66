# A size limit compacted records within min.compaction.lag.ms, in silence

**Found by** an independent test. With a lag of an hour and `retention.bytes`, a group got as few as 100 of 20,000 records, ten seconds after they were written.

**Cause.** `retention.bytes` limited the history whatever the policy, and a fetch took every trim of a compacted topic for compaction.

**Fix.** Under `compact` alone the setting has no effect, as on Kafka. Where another limit has trimmed within the lag, reading the values is refused, by the evidence that `--earliest young` uses.

**Cost.** While a limit keeps trimming within the lag, new consumers are refused too, until the lag is lowered. A topic of 0.7.0 keeps its limit until `retention.bytes` is set again.

**Tests.** `TopicSettingChangesTest`: `retentionBytesHasNoEffectUntilThePolicyDeletes`, `recordsThatTheClustersLimitTakesWithinTheLagAreNotSkippedInSilence`, `aLongerLagRefusesNothingThatWasCompactedInItsTime`.
