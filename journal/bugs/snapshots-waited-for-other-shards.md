# A shard or a catalog without a majority stalled the snapshots of healthy streams

**Found by** three independent tests. New snapshots and rows' cursors got empty pages for as long as the other was down.

**Cause.** Every resume asked every shard for records without a key, and the catalog for the layout.

**Fix.** Only a stream at its start is checked. A table that is created with its latest values is marked as having only keys, and a Kafka frontend has the catalog clear that before it saves a record without one. Without the catalog, the fences in the stream's home show that the layout is known.

**Cost.** A table's first record without a key waits for the catalog. For tables without the mark, a new snapshot still needs all their shards.

**Tests.** `SnapshotLivesTest`: `aShardWithoutAMajorityStallsNoSnapshotOfAnotherStream`, `aRowsCursorNeedsNoOtherShardThoughTheTableMayHaveRecordsWithoutKeys`, `theFirstRecordWithoutAKeyReachesTheSnapshotsOfAllStreams`, `aStreamsSnapshotNeedsNoCatalog`.
