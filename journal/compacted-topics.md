# Compacted topics

**The problem.** Distributed Kafka Connect and Kafka Streams with state were refused at their start. MirrorMaker ran only because its topics were known by their names, and could not restart after retention.
Tables could already keep their latest values, in files by partition and sequence number, but only snapshots could read those.

## What a consumer reads

Only the last of these was built.

| Option | Verdict |
| --- | --- |
| A snapshot for each fetch | A fetch has only an offset, and no stamp to reserve. Snapshots have no deletes. |
| The files as far as they go, then the history | Restores would be shorter, and tombstones could simply leave with the history. But records would vanish at each flush, whatever `min.compaction.lag.ms` says, and a limit of size would take tombstones early. |
| **The history while it lasts, and the files before it** | Nothing changes for a consumer within retention. The cache's filler goes to the files exactly where it used to report expiry. |

The files are read as of the partition's last trimmed change. Hiding rows that the history has replaced would save a little, but a consumer that reads to an end which it fetched earlier could then lack a key.

## Ages

Tombstones, and values under `compact,delete`, expire. Comparing stamps with a clock would let one wrong clock delete them. History goes by each replica's age of a file, but these files are rewritten all the time.
So leaders add the time that they have run to about nine marks in a register, and only while something can expire. A move hands the marks over, or a partition that moves daily would never expire.

A tombstone's age begins at its trim, not at its write: until then a consumer can still get the value before it from the history. In a new shard it begins once the ended ones have no history of the table.

An expired value is a loss to a consumer that has not read it, and a replaced one is not. So the first row that is left says nothing of a partition's start, and the list of files notes the last expired one.

## The node's cache

A batch stays while a consumer is coming to it. Consumers that begin one after another could so keep a value alive beyond its tombstone. Batches of compacted topics now last 2 s, and tombstones 15 s more than asked.

A gap that no record follows needs an empty batch, or a consumer never reaches the end. Elsewhere gaps have no bytes, since clients differ in how well they take empty batches.

## After a forced recovery

An era's first offset is counted in the history, and is forgotten with it. That would have renumbered all older values. For a compacted topic the era begins after the last row that is left from before it. That can be too early, so a consumer that was away for the whole
retention may be told of a loss that it did not have. Noting the exact counts in the list of files would end that.

## Hashed tables

Their offsets are sums over many partitions, so a kept value has none. Numbering the rows below the history's start would change offsets at each compaction. They are refused, with the way to a snapshot.

## Measured

One run with kcat, on three nodes of 512 MB that shared four busy cores with it. One partition had 9 million records of 6 million keys. Its history was read in 9.0 s, and its two files of values in 18.6 and 18.2 s.
The cause was not profiled. A read has one page under way, and goes through the later file's keys again for each 131,072 rows.

`CompactedTopicsTest` fails if a move hands over no tombstones, if an era's start is forgotten, or if the cache keeps its batches.

## Wrong guesses

- That compaction was all that Streams lacked. An instance whose place in a changelog had expired died of the error for that. Its restoring consumer, known by its `client.id`, now gets `OFFSET_OUT_OF_RANGE`.
- That one `worker.properties` could serve both modes of Connect. A distributed worker passes `offset.storage.file.filename` on as a setting of its topic.
- That the manual's line which kept all settings from a mirror's copies was harmless. A copy of a topic with a week's retention then had the cluster's day.

## What remains

- A restore reads the whole history uncompacted, by default a day's. 
- A compacted partition is large, and merges take time that grows with the square of a partition's keys beyond the key table.
- A search by time among the values reads them from the beginning.
- A topic with `retention.ms=-1` makes its shard's files span an eighth of the cluster's retention, so that shorter retentions beside it are that much late.
- No schema registry was to be had. Connect's stores use the same requests: they write a record, and read to the end.
