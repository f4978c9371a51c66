# Kafka's earliest was refused long after the removed changes' retention

**Found by** a tester (t4fix1/04), as a regression of [the refusal](earliest-was-silent-about-size.md). A size limit took all of a shard's files. After 2.5 retentions a start at `earliest` was still refused.

**Cause.** Only a file that lives to be old showed that earlier changes were past retention. Under a limit that trims steadily none does, so there a quiet table was refused for ever.

**Fix.** Each replica notes its shard's last stamp a hundred times in a retention, by its monotonic clock (`StampAges`). A stamp that it saw a retention ago causes no refusal.
Dates were rejected: clocks that jump forward would make the loss silent again.

**Open.** The notes are in memory. After a restart of the shard's leader the refusal can last one retention from then. Saving them by the node's running clock is left to try. The library's notice is unchanged, and can still name an old trim.

**Tests.** `UnevenTrimsTest.theRefusalEndsWithTheRetentionThoughTheLimitLeavesNoFileToAge` fails without the fix, `butNotBecauseTheClocksJump` guards the other side, and `alsoIfTheNodesRestartMeanwhile` is expected to fail. The tester's script and its control both get 10 of 10 records.
