# Where a key goes

**Problem.** Kafka Streams joins two topics by reading partition *n* of both in one task. In 0.3.0 a table's partitions
started at shard `id % shards`, so that small tables would spread, and that turned every table's streams against the
next one's. A join of two topics of equal size matched 665 of 1,000 keys, or none, and nothing failed.

## The first guess was too small

Dropping the turn looked like the whole fix. It is enough for two topics that Kafka clients created, since both have 4,096
partitions. But a partition lies wholly in one stream, and tables of different sizes cut the hashes at different points, so
the keys near a stream's edge still part. Counted over a million keys, with the turn taken out:

| Partitions of the two tables | Streams, shards | Keys in different streams |
| --- | --- | --- |
| 30,000 and 10,000 | 32, 96 | 536 |
| 1,000 and 4,096 | 3, 12 | 739 |
| 1,000 and 4,096 | 7, 12 | 1,503 |
| 50 and 4,096 | 16, 12 | 124,756 |

A join that loses one row in a thousand is worse than one that loses all: it passes a trial.

## Options

| Option | For | Against |
| --- | --- | --- |
| No turn | One line | The table above. All tables of one partition land on shard 0. |
| Kafka's own `murmur2(key) % n` picks the stream | The Java client's reported partition is true, and so are Streams' interactive queries. | Not librdkafka's default, so still one client's rule. A second feed with another number of streams matches no other topic at all. Equal streams over unequal runs of shards load some shards twice as much. |
| A topic has exactly *n* partitions, placed by the producer | Kafka itself, with its order across keys | A key has as many homes as there are partitioners, against the promise of order. No other feed can divide it. |
| Keep each key's partition, and move only those near an edge | Most keys keep a place that is independent of the cluster. | In small tables a partition can be left almost without keys. |
| **Ranges** | Exact for any two sizes | Chosen. A key's partition depends on the table's number of ranges. |

Only the first and the last were built. A hash points at a slot. The slots are cut into ranges where a first layout would cut
them, each range gets an equal share of the partitions, and a key takes a partition of its range. A table with a partition
for each shard has a range for each shard, so it also fits every feed of whole shards. Inside a range of several shards the
partitions still start at a shard that turns with the id, which spreads small tables without moving any key to another stream.

With 16 streams on 12 shards, some shards hold two streams and some one. One range for each stream would give those shards
twice the partitions, each with half the load, and `feed resize` counts partitions. So a table that is large enough has
24 ranges there, all alike.

Finding a key's shard took 18 ns and now takes 45 to 70 (30,000 partitions, 96 shards, on a busy machine). It is done twice
for a write, so 150,000 writes a second cost the whole cluster about a hundredth of a core more.

## What depends on the number of shards

A key's fraction of the hash space depends on nothing. Its partition depends on `ranges`, and its slot on `shards`, and a
table stores both as they were when it was made. Splitting a shard can therefore divide its slots without moving any key
to another partition. The dependence that is left comes from one rule: streams follow shard boundaries. If first layouts cut
the hash space evenly, `ranges` would follow from the streams alone.

## Records without a key

They go to one partition of the stream that their producer chose, picked by a hash of the table's name. One partition gives
them their order, and makes the producer's report of the partition true. The change carries that partition's number, so the
writer, the intake and the shard's check all place it by the one function that places keys.
