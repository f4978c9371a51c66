# A default group of sarama 1.22 never committed

**Found by** an independent test (kafka/07).

**How it showed.** It read all its records again at each start, with no error.

**Cause.** It sends version 1 of OffsetCommit, which Kafka's classes have dropped.

**Fix.** `OldCommits` reads that version.

**Cost.** None.

**Tests.** `SaramaTest.groupWithDefaultSettingsCommits`. kafka/07 passed three times, and its control once.

**The fix was half done,** as the next tester of clients found. The commit was stored, but Kafka's classes could not write its reply, so the node logged an internal error and hung up, once a second.
The reply is now written as version 2, which has the same layout. The test also demands a clean log, and failed without this. The tester's script passed once.
