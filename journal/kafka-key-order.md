# The order of a key, whatever a Kafka producer's settings

## Producers that are not idempotent

The door gave their records to the library's writer, which refuses when its buffer is full. The producer got
`REQUEST_TIMED_OUT` for a batch that was partly taken, and sent it again after later ones. With no fault, 600,000 records
from kcat left a key with 178,856 after 599,856.

| Option | Why not |
| --- | --- |
| Send them through an intake, with the door as their idempotent producer | Their bytes would be replicated twice. |
| Refuse only whole batches | Later batches still pass the refused one. |
| **Wait** | Chosen. Batches take turns, and one is decompressed only in its turn. |

A batch whose connection has closed before its turn is skipped unless `acks=0`, since its producer will send it again.

## Partitioners that spread a key

Braid places a key by its own hash, so all its records meet in one stream. But a round-robin or random partitioner has
already put them in different batches, and the client sends those in any order. With 3,000 records over 7 keys and 4
partitions, both Java and librdkafka had every record acknowledged and keys ending on values like 5 after 2,980. Kafka
promises nothing there; Braid's readers rely on a key's order.

The order of the calls is not on the wire. Sequence numbers count within a partition, and timestamps tie within a
millisecond. So it cannot be restored, and the question is when to refuse.

| Option | Why not |
| --- | --- |
| Require a known hash | Clients differ, and MirrorMaker and custom partitioners are sound with none of them. |
| Refuse any key that a producer has sent to another partition | Needs no timestamps, but refuses a producer that waits for each answer, whose order is certain. |
| Hold records back and sort by timestamp | Ties, and no bound on how long a client keeps a batch. |
| **Let a key change partition only with a later timestamp, once its last record is saved** | Chosen. |

The check is in the door, which sees all the partitions of a client in one district. It costs 42 to 65 ns for each record
(batches of 100 records of 100 bytes, best of ten passes, on a machine that was busy), and nothing for a topic of one
partition.

It is a guard with limits. It remembers 131,072 keys, and a producer's records that reach different doors, after a change
of broker or in a cluster of over 96 shards, are not compared. It believes the producer's timestamps. Closing those gaps
needs each key's last writer at its shard, which is state that grows with the keys.

## The offset in an acknowledgement

A batch's records scatter, so no base offset is true. Java's client treats -1 as none for the whole batch, and anything
else as real. librdkafka adds each record's index to whatever it gets, so from -1 it named other records' offsets. No one
value suits both, so the door goes by the software name that a client gives: -1 for Java, and -2<sup>62</sup> for the rest.
