# Compacted topics, and changes of topics

## The problem

Kafka Streams with state and distributed Kafka Connect were refused at their start, and MirrorMaker could not restart after retention. `kafka-topics --alter` and `--delete` were refused.
Of the 122 tests of three clients' own suites that only Apache Kafka passed, 43 failed for such administration. Tables could already [keep their latest values](latest-values.md), but only snapshots could read those.

Most of this was first built on 27879dc0, and was ported by hand. What was decided anew says so.

## What a consumer of a compacted topic reads

Only the last of these was built.

| Option | Verdict |
| --- | --- |
| A snapshot for each fetch | A fetch has only an offset, and no stamp to reserve. Snapshots have no deletes. |
| The files as far as they go, then the history | Restores would be shorter. But records would vanish at each flush, whatever `min.compaction.lag.ms` says, and a limit of size would take tombstones early. |
| **The history while it lasts, and the files before it** | Nothing changes for a consumer within retention. The cache's filler goes to the files exactly where it used to report expiry. |

**Ages.** Tombstones, and values under `compact,delete`, expire. Comparing stamps with a clock would let one wrong clock delete them. So leaders add the time that they have run to about nine marks in a register,
and only while something can expire. A move hands the marks over, or a partition that moves daily would never expire. A tombstone's age begins at its trim, since until then a consumer can still get the value before it.

**The node's cache.** Consumers that begin one after another could keep a batch, and so a value, alive beyond its tombstone. Batches of compacted topics last 2 s, and tombstones 15 s more than asked.
On 27879dc0 a gap without bytes was ranked at infinity times zero, and so never left the cache. That was found by reading.

**After a forced recovery.** An era's first offset is counted in the history, and would be forgotten with it. For a compacted topic the era begins after the last row that is left from before it.
That can be too early, so a consumer that was away for the whole history may be told of a loss that it did not have.

**Hashed tables** cannot be compacted. Their offsets are sums over many partitions, so a kept value has none.

**What went, and what stayed.** The lists of names by which MirrorMaker's and Streams' topics got settings that Braid did not honour are gone. `StateInTopics` stays, for topics that are not compacted:
a global table over one would lack rows without a word, and 0.6.1 made MirrorMaker's own topics without compaction. Those still report no `cleanup.policy`, or an upgrade would stop every mirror.

A topic whose name ends in `-changelog` gets the partitioner `any`. Streams writes there by task, and a store whose first 24 keys are its records' keys would otherwise be refused at its first key of another kind. That was reasoned, not seen.

## Adding partitions

A partition's slot followed from the table's number of partitions, and every running merger watches a fixed set. So growth must neither move an old partition nor pass a reader by.

| Option | Verdict |
| --- | --- |
| A hand-off in every feed of the table | Not built. Readers of a whole feed, and Kafka topics of other feeds, have no fences. |
| All 4,096 partitions have slots from the start, spread over all shards | Not built. The one stream of a table of one partition would wait for every shard. |
| The same, each next to one of the first partitions (27879dc0) | New partitions spread as the old ones do. But partitions no longer rise with their slots. Mergers sort whole pieces on that rule, and a reader passed over changes in 1 of 150 random runs until each merger of a pinned table divided overlapping pieces. Every subscription also gets up to twelve more ranges for each table. |
| **The same, all in the slots after the last partition** | Chosen in the port. Partitions still rise with their slots, so the merger is unchanged, and a subscription's one range just ends later. |

The price is that added partitions all lie in one shard until a move parts them. They add consumers, and no capacity. The two were not timed against each other.

`Table.partitionsIn` always has the partitions that a table may gain, so code that forgets growth watches too much and never too little. Only what weighs partitions asks `countIn`.
A pinned table's Kafka partition is now read as that one partition. Its first layout keeps its streams, the last of which has the added partitions, so a native reader of all streams misses none.

**Keys.** Growth sends keys to other partitions, which breaks their order and leaves old values in a compacted topic. Apache Kafka lets that happen. Braid refuses unless the table is empty, has seen no key, or has the partitioner `any`.
A table of one partition looks at no keys, so any record counts there.

## Deleting records

Trim points are ends of files and cover a table, so a partition's start is kept apart, in the catalog. In a shard's registers it would have had to follow moves.
It is stored as an offset: a position would hide the new records that take it after a forced recovery. For the same reason, the stamp up to which the table may be trimmed counts only until the next recovery, or growth.

The port takes only pinned tables. In a hashed one, changes below a start can lie among kept ones of other shards.

## Creating a topic when it is named

`cluster.create.topics` is off, since a consumer with a misspelt name would wait on an empty table. It is in the nodes' files, like `cluster.moves`.
It is not among the settings of `braid cluster set`, because that command also ends the pause of trims after a restore.

## The log start in an acknowledgement

It was -1, since a lookup did not belong on the write path. Sixteen tests of kafkajs expect a number. Now the first write to a pinned partition asks beside its own commit, and waits 0.2 s at most. Later ones get the last answer, which is renewed every 10 s while writes come.

## Wrong guesses

- That compaction was all that Streams lacked. An instance whose place in a changelog had expired died of the error for that. Its restoring consumer, known by its `client.id`, gets `OFFSET_OUT_OF_RANGE`.
- That one `worker.properties` could serve both modes of Connect. A distributed worker passes `offset.storage.file.filename` on as a setting of its topic.
- That deleted records leave within seconds. Their file must end first, which a table with a long retention and few writes does late.

## What remains

- A restore reads the whole history uncompacted, by default a day's. On 27879dc0, kcat read a partition of 9 million records from its history in 9.0 s, and from its 6 million values in 18.6 and 18.2 s. That was not timed again.
- A search by time among the values reads them from the beginning.
- The random runs give a compacted topic faults, moves, trims, growth and deletions, but no restore or forced recovery: its model knows of no lost history. One scenario has a restore.
