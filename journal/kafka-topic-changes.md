# Adding partitions, deleting records, and moving to a wider feed

`kafka-topics --alter` and `--delete` were refused. MirrorMaker stopped at a topic that had grown, and Kafka Streams could not purge its repartition topics.

## Adding partitions to a pinned table

A partition's slot follows from the table's number of partitions, and every running merger watches a fixed set of partitions. So growth must neither move an old partition nor pass a reader by.

| Option | Verdict |
| --- | --- |
| A hand-off in every feed of the table | Not built. Readers of a whole feed and Kafka topics of other feeds have no fences. |
| Give all 4,096 partitions a slot from the start, spread over all shards | Not built. The one stream of a table of one partition would wait for every shard. |
| **The same, but in the slots next to the first partitions'** | Chosen. Readers watch them before they exist, in at most twelve more ranges and no more shards. Growth is one edit of the catalog. |

The price is that new partitions begin in the old ones' shards. They add consumers at once, and capacity only once a move parts them. The table's Kafka topic goes by partitions, and its streams by slots.

**A loss that this caused.** Mergers sort whole pieces, on the rule that no other shard has a partition between two of a piece's own. Added partitions break that: one shard had 1 and 4, another 2. A reader then got 4 and
passed over 2. The test with real clients missed it, since it wrote one record at a time. It showed in 1 of 150 random runs once they had a grown table. I suspected the readiness set and then the counts, and both were right.
A merger of pinned tables now divides pieces that overlap.

## Deleting records

Trim points are ends of files and cover a table, so a partition's start is kept apart, in the catalog. In a shard's registers it would have had to follow moves and reach the ended shards.

It is stored as an offset. A position would hide the new records that take it after a forced recovery. For the same reason, the stamp up to which the table may be trimmed counts only until the next recovery.

Only the table's own topic heeds the start. To hide single records from feeds too would need a count of them for every stream. The random runs delete no records yet.

## A wider feed

All streams follow one order, so an offset is a position in it, which another feed's partitions can count up to. That takes no new state, and is exact if each new partition lies within an old one.
Otherwise it starts at the earliest of its givers, and repeats records.

## The greatest timestamp, and sizes

The search bisects with the search by time, which already handles compaction, deleted records and clocks that went back. It takes up to some dozen searches. Its time was not measured.

Partitions share compressed files, so a size is the table's bytes divided by the numbers of changes.

## Batches that unpack to more than 8 MiB

A plain producer's may now take a 32nd of the heap, up to 64 MiB, and is saved in several entries. An idempotent producer's limit stays at 1.5 MiB. To divide its batch would put
more than five under way, and what Braid remembers of a producer assumes five. Java's client divides such a batch itself.
