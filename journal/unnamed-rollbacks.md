# Why a Kafka consumer cannot be told of a rollback that nobody names

**The problem.** All disks go back to a snapshot, and nobody says so. A consumer's offset then names other records. This entry is an attempt and a proof. Nobody else has checked the proof yet.

## The attempt

The only whole fix is an era of offsets at each start of all of a shard's voters. It was tried without new code, on one real node with librdkafka, by announcing a restore after the start.
There were 100 records, a snapshot, 50 more, a kill, a start and 80 new records. The consumer was at 150. Each row is one run.

| Start | Era | New records read | Its lag | A reader that counts on to 170 |
| --- | --- | --- | --- | --- |
| Rolled back | No | 30 of 80, no error | 30 | Served |
| Rolled back, on Apache Kafka | | 30 of 80, no error | 30 | Served |
| Rolled back | Yes | An error, as wanted | 4.9 × 10^13 | Refused |
| Ordinary | No | 80 | 80 | Served |
| Ordinary | Yes | 80 | 6.6 × 10^13 | **Refused for good** |

So the era cures the skip, and gives wrong answers after every upgrade, power cut and restart of a lone node. Spark with `maxOffsetsPerTrigger` [counts so](kafka-offset-sizes.md#spark-not-solved).
The limit of 2^53 is no obstacle: jumps of about 10^9 would last for millions of starts. But they only make the false lag smaller.

## The proof

Let S be all disks at a moment when a partition has n records.

- In run A the power fails at that moment. The nodes start later, and get 80 new records. A program asks for offset n + 50, which it has counted, or has from a colleague that read so far.
- In run B the nodes run on, and a consumer reads 50 more records. S is put back, and the nodes start at A's time and get the same 80 records. The consumer asks for offset n + 50.

Disks, clocks and requests are equal from that start on, so any program answers alike in both. Offsets are promised to be dense through ordinary restarts, so in A the answer must be the 51st new record. In B that answer skips 50.
Hence no fix keeps offsets dense. A backup without an anchor, from 0.4.0 or earlier, is the same with the first upgrade as run A.

| Way round | Why not |
| --- | --- |
| Serve offsets in a gap from its far end, as compaction does | Lag is still false, a counting reader must walk the gap, and the consumer never hears of its lost records. |
| Refuse offsets that no Kafka client has been given since the start | It fails run A's counting reader, and B's consumer skips once any other has read that far. |
| Leader epochs | A client that stores only an offset sends none, nor do librdkafka 2.0 and kafkajs. They could tell a running Java consumer; that was not built. |
| Hold a shard once a cursor proves the rollback | Run B has no cursor. And any reader could stop a shard with a rehearsal's. |

What tells the runs apart must come from outside S: the operator's name for the restore, or `data.snapshots`.
