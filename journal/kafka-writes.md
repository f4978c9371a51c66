# Saving a Kafka producer's batches once

An idempotent producer numbers its records densely for each Kafka partition. Braid places each key by its own hash, so one
batch spans many shards, and a shard sees the numbers with gaps. When a producer changes broker, batch n+1 can reach the
new one while batch n is still in the old one. A shard that has saved its part of n+1 cannot then tell the part of n from
a repeat.

## Options

| Option | Extra cost | Why not |
| --- | --- | --- |
| Let the Kafka partition choose the shard | None | Partitioners differ between clients and from Braid's, so one key would have several homes. |
| A sparse lane for each producer and partition, numbered by the producer | None | Wrong after overtaking: the shard must refuse n for good. |
| The same, with a replicated "finished up to" mark that gates n+1 | A small second commit | 64 producers on two topics of 32 partitions make 4,096 lanes in every shard, saved in each checkpoint, against a limit of 10,000. A batch of a few records becomes as many batches for shards. A producer that dies leaves half a batch. |
| **An intake** | The bytes are replicated twice, and one more commit is waited for | Chosen. |

Only the intake was built; the counts above are arithmetic. `braid.topic.Intake` describes it. A shard sees one batch a
tick from each intake, on a lane that it never forgets, so no answer depends on how long a retry takes.

## What went wrong on the way

- **Refusing under load collapsed.** The first version refused batches beyond its buffers. Each refusal put the
  producer's later batches out of turn, and the Java client then resends one batch at a time and spins meanwhile. At
  150,000 writes a second offered to three nodes, it saved 60,000 to 110,000, with the producers' threads on 13.9 cores
  and the doors on 0.07. The door now makes producers wait instead. That cut their threads to 2.0 cores, but the rate
  stayed near 100,000, with nodes spending 40% of the time in the serial collector. With G1 it held 150,000.
- **kafkajs reuses sequence numbers.** After a failed send it takes the numbers back, and gives them to other records.
  The intake keeps a checksum of the last five batches and refuses a mismatch, which is how the fault in
  [kafka-brokers.md](kafka-brokers.md) showed itself instead of losing records.
- **Five remembered batches were not enough.** A producer has five requests in flight on each connection, so after a
  change of broker any number of batches can pass one that is saved but unanswered. Its retry was refused as a reuse, and
  an audit with killed nodes found 310 records saved twice. Such a retry is now told that it is a duplicate.

What happens when an intake or a shard goes back in time is in [kafka-producer-state.md](kafka-producer-state.md), and
producers that are not idempotent or that spread a key are in [kafka-key-order.md](kafka-key-order.md).

## What is left

An intake has at most two rounds of 1.5 MiB open, because a shard's registers hold 6 MiB, and a round ends with its slowest
shard. So a district takes at most 12 MiB for each such round trip, and one shard without a leader holds up all idempotent
producers of an intake until it has one.
