# Why a Kafka consumer cannot be told of a rollback that nobody names

**The problem.** All disks go back to a snapshot, and nobody says so. A consumer's offset then names other records. This entry is an attempt and a proof.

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
| Leader epochs | A client that stores only an offset sends none, nor do librdkafka 2.0 and kafkajs. For others they were [tried](#a-third-attempt-leader-epochs). |
| Hold a shard once a cursor proves the rollback | Run B has no cursor. And any reader could stop a shard with a rehearsal's. |

## A second attempt: end all memberships at a cold start

A group's member brings its id too. If it is unknown, the member joins again at the stored commit. A patched build dropped the members whenever it loaded a group, which on one node is at each start.
Kafka's Java consumer 4.4.0 had read 150 records and committed 100, as above. Each cell is one run.

| Consumer | Start | Today | Patched |
| --- | --- | --- | --- |
| Commits automatically | Rolled back | 30 of 80, no error | All 80, but 30 of them twice, and no error |
| Commits automatically | Ordinary | 80 | 80, and 50 repeats |
| `commitSync()` after each batch | Rolled back | 30 of 80, no error | `CommitFailedException` |
| `commitSync()` after each batch | Ordinary | 80 | **`CommitFailedException`** |

So every upgrade, power cut and restart of a lone node would end the plainest consumer loop, against the promise that a group outlives its coordinator. And the other consumer still never hears of its lost records. It was not kept.

Not built: end only those members whose first fetch since the start lay beyond the partition's end at that start. A fetch names no group and may go to any node, so the coordinator would have to ask them all, and would fail a sound member whenever that node had restarted again.

## A third attempt: leader epochs

Raft's terms come again after a rollback, so [the patch](../experiments/kafka-leader-epochs/README.md) uses times, and stores nothing. A record's epoch is the second of its saving, and the leader's that of its node's start.
A client that sees a new leader epoch asks where its last record's epoch ends. The run was that of the first attempt, with consumers that kept running. Each cell is one run, and gives the new records that were read of 80.

| Build | Start | Java 4.4 | librdkafka 2.3 | librdkafka 2.0 |
| --- | --- | --- | --- | --- |
| Today | Rolled back | 30 | 30 | 30 |
| Patched | Rolled back | 80, no error | 80, no error | 30 |
| Patched | Rolled back, with the clock 2 minutes behind | 30 | 30 | 30 |
| Patched | Rolled back and named | **80, no error** | **80, no error** | An error, as wanted |
| Patched | Ordinary, also with that clock | 80 | 80 | 80 |

So it cures the skip for two clients, if the clock is right. But they move back by themselves, and their programs never hear of the 50 lost records that they have processed.
The question names an epoch and no offset, so the node cannot see that one has read too far. After a named restore that took away the promised error.

It was not kept. **A part of a fix is left to build:** refuse the question for an epoch that a recovery may have cut, and give all nodes one leader epoch that never falls, since Java's client ignores metadata with a lower one.
That would change every failover of every newer client, and there was no session left to test it. The proof stands for a stored offset.

## Other clients, and the retention

The same two runs leave three more faults. `UnnamedRollbackTest` shows each.

| Who | In run A it must | So in run B |
| --- | --- | --- |
| A numbered HTTP writer from before S | Be served with any higher number, since numbers may skip | It is not told of its lost writes. |
| An HTTP worker from before S that has committed every page | Read on by its id alone | It is not told of the lost changes that it has processed. It skips none. |
| The retention in S | Apply, or disks fill after each power cut | It trims what a later raise would have kept. |

A new id with each answer would tell the first two, but programs that follow the manual keep their first. It was [built later](renewed-ids.md).

What tells the runs apart must come from outside S: the operator's name for the restore, or `data.snapshots`.
