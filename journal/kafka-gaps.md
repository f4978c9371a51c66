# Where a Kafka client was told too little, or too late

## A seek beyond the end

The refusal has to outlast the topic's growth, and only its node remembered it. A fetch at an offset that now exists looks
like any other, so no rule without memory can do it. It is now a register in one of the partition's shards, read with each
claim. The places are fixed, 4,096 for each shard, so that a token that may only read cannot fill a shard's registers.

## Full disks, for a producer that is not idempotent

Each attempt waited in the writer. The producer timed out knowing nothing, and once there was room every attempt was saved.

| Option | Why not |
| --- | --- |
| Keep the batch, answer with the cause, and recognise its retry by content | librdkafka forms its batches anew, so it must go record by record. A program that replays v0 and v1 with their old timestamps, of which only v1 was kept, would end on v0. |
| Keep trying the rest of a batch that was saved in part | Its later batches would pass it when room comes. |
| Send these batches through an intake | Their bytes would be replicated twice. |
| **Try the shards that were full first, and let a batch be retried only if none of it was saved** | Chosen. |

The price: if only some shards are full, the batches that first meet one fail for good, where they used to wait.

## A search by time

It read forward from a margin before the time of saving. Blocks now carry their highest timestamp, so each shard names the
stamp of its first match, and the frontend reads that one stamp. The margins and the second passes are gone.

The audit then found 4 wrong answers in about 500 searches. A block that mixed Kafka records with other changes counted those as
having the timestamp 0, not the time of their saving. The tests had only topics of one kind.

## The beginning of a partition under a limit of size

The last option was [built later](lifetimes.md#one-stamp-in-all-shards). A partition begins after the last removed change of any of its shards. Say shard A has lost its changes up
to T, and shard B still has some before T. Their true offsets need A's count at each of their stamps, which is gone.

| Option | Why not |
| --- | --- |
| Number them as if all of A's lost changes came first | Those numbers are also true offsets. A slow consumer at one would be served B's changes and skip A's, with no error. |
| Give them an era of their own | It would have to come before era 0. Clients drop records whose offsets go down. |
| Keep A's counts for every stamp after its files go | That is history for each stream and entry, under a limit whose purpose is to bound history. Consumers would also need gaps in offsets to mean two things. |
| Trim all shards to the same stamp | It gives Kafka consumers nothing more, and lets a busy shard push out a quiet one's history for all other readers. |

What a consumer gets is what Kafka gives under `retention.bytes`: a suffix of the partition with no holes.

## A paused node

A paused process cannot hang up, and its kernel keeps its connections open, so a client waits for its own timeout. With one of
three nodes paused for 40 s, 1,500 writes a second and the Java clients' default of 30 s, the longest wait was 30.5 s on Braid and
30.8 s on Kafka 4.4 (one run each). No producer happened to use Braid's paused node; on Kafka every producer uses every broker.

A healthy node could make a client ask for metadata sooner, by refusing one of its fetches. But then each client needs its
partitions on two nodes, which doubles the requests at all times. Not built.
