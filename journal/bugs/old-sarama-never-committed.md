# A default group of sarama 1.22 never committed

**Found by** an independent test (kafka/07).

**How it showed.** It read all its records again at each start, with no error.

**Cause.** It sends version 1 of OffsetCommit, which Kafka's classes have dropped.

**Fix.** `OldCommits` reads that version.

**Cost.** None.

**Tests.** `SaramaTest.groupWithDefaultSettingsCommits`. kafka/07 passed three times, and its control once.
