# A founder without replicas that missed an announcement stopped the others

**Found by** the fix for [latecomers](latecomers-to-a-restore.md), which left it open.

**Cause.** The serving nodes counted it as a founder of a rival history.

**Fix.** They do not if it holds no replica and has reached no leader. It stops as soon as any node that it dials has ended its history.
A late backup needs no empty folder either: its refusal says which name to give it, which is safe now that [logs are compared](../compared-logs.md). Admitting it unasked would let an announced drill rename a live node.

**Cost.** One command for a late node.

**Test.** `LatecomersTest` and `OtherHistoryTest.aBackupThatMissedTheAnnouncementJoinsOnceItHasTheName`.
