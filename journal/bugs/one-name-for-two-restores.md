# Two restores under one name were one history

**Found by** an independent test of a limit that the journal admitted. A backup was restored twice as `monday`, and a folder of the first restore joined the second. Readers lacked 87 acknowledged writes.

**Cause.** Nodes compared only the typed name, and a backup knows no later one.

**Fix.** The record of a restore has a [drawn id](../drawn-histories.md), which greetings carry.

**Cost.** One more round of messages, and a sync on each node, before the record.

**Tests.** `OtherHistoryTest.aSecondRestoreOfOneNameShutsOutTheFirst` and `alsoIfAllStartTogether`. The simulation's operator reuses names.
