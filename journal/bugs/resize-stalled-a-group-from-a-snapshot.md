# A resize stalled a group that had once begun at a snapshot

**Found by** two independent tests. After `--keep changes`, the new streams waited for ever for a compaction.

**Cause.** A new stream starts at the group's first start, and so asked whether that old snapshot was complete. The shards waited for a flush before they asked whether the table keeps values.

**Fix.** A stream without partitions at the snapshot's stamp is not checked, and a table that keeps no values is refused before any flush.

**Cost.** None.

**Tests.** `SnapshotLivesTest.aGroupThatBeganAtASnapshotOutlivesTheValuesAndAResize`.
