# The manual led Kafka Streams joins to wrong results

**Found by.** A tester.

**How it showed.** With changelogs off, as the manual ordered, 521 of 1,000 orders found no customer once a second instance had
started. On Kafka with its default changelogs none was missed.

**Cause.** A task that moves restores its state from a changelog, and without one starts empty. Braid refuses changelogs, because
retention would remove the only record of a key that has not changed. Restoring from the source topic has the same hole.

**Fix.** Only compaction, a new feature, would make this use right. The advice is gone, and the manual says that such an application is
refused at its start, and not to go round that. Braid cannot see that a client has turned its changelogs off. It is a known issue.

**Cost.** Kafka Streams' stateful operations are no longer claimed.

**Test.** `StreamsTest.stateThatNeedsACompactedChangelogStopsTheApplicationWithTheReason` shows the refusal. It passed before too: the
change is to the manual alone.
