# While most journals have no room, the settings cannot be changed (open)

**Found by** a review. Writes are refused before the journal's spare files are used up, so a change of the retention normally works on full disks, also after restarts. But
a node that is the only full one goes on following until its journal is full too. If that has happened to most of the catalog's nodes, or a disk is hardly larger than
its journal, `cluster set` waits until somebody frees a few megabytes. Retention by the old settings still deletes ended files. Nothing is lost.

**Cause.** All shards and the catalog share one journal, so the catalog's entry waits behind a shard's that has no room.

**Not fixed.** These were thought through, and none was built:

| Way | Obstacle |
| --- | --- |
| A full node takes no more entries for shards, and keeps its last spare file for the catalog | To reuse any file the journal must copy every entry since the last checkpoints, which a full disk holds up. That uses the same reserve. And the entries that end and trim files are a shard's too. |
| Trim by settings that are not committed | A change that was never saved would delete data. |
| A journal of its own for the catalog | A new format and a second sync. |

Likewise, a segment that history points into goes only when all its shards are trimmed past it or have left the node: to copy out of it needs room.

**Test.** `KnownIssuesTest.theRetentionCanBeLoweredThoughNoJournalHasRoom`, which is expected to fail.
