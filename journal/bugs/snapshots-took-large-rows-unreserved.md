# Snapshots took large rows without room for them

**Found by** reading what holds values of 8 MiB. Twelve readers of a snapshot by 64 streams then kept real nodes of 256 MB in full collections, but ended none.

**Cause.** Each stream asked its shard for the next row, whatever its size, and a shard read for sixteen at once. So the rows in memory grew with the number of readers.

**Fix.** A shard only announces a row above 2 MiB. The stream takes a turn at the mergers' room, and asks again. The shard copies only as many such rows at once as its share holds, also for Kafka's compacted topics and for moves.

**Cost.** One more round trip for each such row. Streams ask in the old way until the cluster has version 9.

**Test.** `LargeEntriesTest.snapshotsAskForOutsizeRowsOnlyAsTheyHaveRoom`.
