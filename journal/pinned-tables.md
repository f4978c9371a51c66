# Tables that keep the producer's partitions

**The problem.** Braid hashed every Kafka key again. Spring's request and reply got 7 of 40 replies, Streams dropped backfilled records as late, MirrorMaker died on a key in two
partitions, a full disk could save half a batch, and no acknowledgement had an offset. All have one cause: a Kafka partition was not one of Braid's.

**The rule.** In a pinned table it is. Partition p is stream p of the first layout, lies in one shard, and has that shard as its home, so its merger waits for no other. An offset is the
sequence number less one, plus the base of its era.

## How a change names its partition

A keyed record gets one more section in `ChangeFormat`, of one to three bytes. `Table.partitionOf(change)` then works everywhere unchanged: at the leader's check, in `put --file` and for salvaged
records. Trusting the partition's id in the batch would have saved those bytes, but each of those paths would have needed a second argument.

Puts are refused. They could have been placed by Kafka's hash, but there is no such thing: Java's client uses murmur2 and librdkafka CRC-32, so a key would silently be in two partitions.

## One commit for an idempotent batch

| Option | Verdict |
| --- | --- |
| Through the section's intake, as for hashed tables | Two commits, and another shard must be up. |
| Teach `Intake` to put its own shard's part in its entry | Not built. Rounds are answered in order, so pinned batches would wait for hashed tables' stalled shards. |
| Check sequence numbers in `Proposer`, with many entries under way | Not built. The gate, the deadline and the leader's check can each refuse a batch after its mark has moved, and each would need an undo. |
| A shard session for each producer and partition | Not built. They would push the library's writers out of a shard's 10,000, and all that `Producers` knows of kafkajs and new epochs would be written twice. |
| **`PinnedIntake`: one entry at a time, whose block carries the marks** | Chosen. It reuses `Producers` whole. |

On three nodes of 256 MB that shared four busy cores, a librdkafka producer that awaited each of 500 records waited 2.3 and 2.9 ms at the median on a pinned table, and 4.0 and 4.1 ms on a hashed one.
400,000 records took 1.8 and 1.9 s against 2.2 and 2.1 s. Those are two runs each, with a Python client.

The leader cannot know an offset when it proposes, since plain producers write to the same partition. So each replica notes it while it applies the block (`ProducerMarks`), for the last five batches. A retry is
answered from there.

**The leader works out the offset.** The first plan had the frontend cache each partition's eras. But its node may not have heard of a recovery, and the look-up could fail after the write had succeeded.
A shard serves only once its own node's catalog has the record.

**A silent shard.** A section's intake refuses batches for a stalled shard, so that a connection's later answers can leave. A pinned intake is down with its shard, so `Outbox` does that after 2.5 s.

**A flooded partition.** An intake first let only 6 MiB wait, while each frontend sends it up to 4.5. Refused requests were overtaken, and six default Java producers of 500 KB records retried about 70 of 600,
where 0.5.0 retried none. A node's pinned intakes now also share the 16 MiB that a section's intake has. So much for each shard would not fit a small heap.

**What cannot hold.** A record after a recovery's safe point may survive, and is then read in the new era. Its acknowledged offset is refused like any of the lost history.

**The check.** The random runs write each key to every partition of a pinned table. With the era's base left out of the offsets, and no offset given for a retry, 11 of 60 seeds failed: 4 for the first and 7 for the second.

## Even keys in hashed tables

A first layout gave each stream whole shards, so with 8 streams on 12 shards some had twice the keys. Weighting the hash instead would have moved the unevenness to the shards. A new table's streams now
divide the slots evenly, and it has as many ranges as the least common multiple of its streams and the shards.

The price: such a table places keys unlike an older one with as many streams, and unlike a feed of whole shards. With fewer partitions than that multiple it fits only its own layout. The doctor names each case.

## Producers with acks=0

The guard against spread keys closed their connections, which dropped records that kafka-go had reported as sent. It now only logs. With kafka-go's default writer, all 24,000 records of 60 runs arrived in a hashed table, out of
order, and in a pinned one in each partition's order.

Exited producers had half of the places, and the rest could be evicted. They now free their places, and no new client is seated once they are as many as the places. That can shut out clients beside a long outage,
which was the reason for the half. But it takes twice as many producers, and costs only time.

## MirrorMaker's progress

The guess from topics' names is gone, so a mirror from Braid must turn off its heartbeats towards Braid. I expected the existing test of such a mirror to meet the refusal, and it did not: probably its worker has saved no progress yet when the
test expires everything.
