# Two clients' default partitioners put a key of a pinned table in two streams

**Found by** an independent test of connectors.

**How it showed.** Java's producer wrote 200 keys, and librdkafka's updated them. About a third ended on the old value in `PostgresCopy` and in a group.

**Cause.** Java hashes with murmur2 and librdkafka with CRC-32. A pinned table keeps both choices, and groups read streams in any order.

**Fix.** A frontend tests keys against the three stock hashes (`KeyPlacement`). A client has shown one when the chance of so many fits is below 2<sup>-24</sup>. The first hash that is shown goes into a register (`Partitioners`),
and a client that shows another is refused, until the first's records have passed retention. `PostgresCopy` also keeps each row's partition and stamp, and lets the later change win.

| Option | Why not |
| --- | --- |
| An index of keys | It grows with the keys, and would refuse programs that spread a key on purpose. |
| Require the table's hash of every record | Refuses those too, and MirrorMaker. |
| Go by the client's name | A partitioner is a setting. |
| Groups read a pinned table's streams in one order | Workers would wait for each other. |

**Cost.** A hash of each key. A node's first such batch for a table waits for a round trip, or 2.5 s if that shard is down. Two default partitioners are refused even if their keys never meet.

**Tests.** `PartitionersTest`, and `ExamplesTest.aKeyInTwoPartitionsEndsOnTheValueThatWasSavedLast`.

**What is left.** A client's keys pass until they are enough: up to 11 with 4 partitions, on each node. With `acks=0` the batch is saved, and the node logs a warning. A key that a program spreads on purpose has no order in a group,
and a mirror may save its two partitions in either order. The guard of hashed tables still [misses restarts](spread-key-unnoticed.md).

## The first fix locked out a standing producer

An independent test of clients had a murmur2 producer write 8 keys, too few to show a hash. A default librdkafka wrote 20 others once, and got the table. With 12 keys the first then failed nearly all its records.

Now a client that sent 32 batches before it showed a hash says when it began. If that was before the table's hash was shown, the register keeps both, each until its own records have passed retention.
Handing the table over would only lock out the other producer. `PartitionersTest` has both orders.

**What is left.** While both hashes hold, any producer may use either, and a key can be split.

## A restart still locked it out, and one name hid two producers

Only a node's memory knew when a client had begun. Now the node stores that in the table's register at the 32nd batch, for up to 64 pairs of client and hash. A client is known by its token, host and `client.id`, so one that
moves to another host before it has shown its hash is still refused.

Two producers with one `client.id` that took turns wiped out each other's evidence. Each connection now has its own too.

**Cost.** Each client's first batch that shows a hash waits for a round trip, where only a node's first did.

**Tests.** `norIfAllNodesRestartInBetween` and `aProducerIsRefusedThoughItTakesTurnsWithAnotherOfItsName`.

**Why the first keys still pass.** With 4 partitions, a key that a program places on purpose fits CRC-32 one time in four. Its request is then the same, byte for byte, as that of a default librdkafka.
An index of keys would not tell them apart either, since a program may send one key to every partition. `anotherHashIsRefusedFromItsFirstKey` is expected to fail.

**Topics of one size that place keys apart (DC13).** The doctor now names tables partitioned by prefix too. A feed of 7 streams cannot match a new table of 7 on 12 shards: its streams are made of whole partitions,
which were cut before it existed. To cut new tables by whole shards again would give some streams twice the keys, and would part them from the tables of 0.6.0.
