# Tuning Kafka for the comparison

Kafka 4.4.0 on JDK 17, one otherwise idle 32-core AMD EPYC virtual machine, Tidewell's traffic. **Single runs**, of 10 s
after 24 to 30 s of warm-up. L is `linger.ms`; W is `fetch.max.wait.ms` with a `fetch.min.bytes` that never fills; "one" is
one request in flight; R is the same trick for replica fetches; C1 stops the brokers' JIT at the first tier.

| Brokers | fsync | Settings | Wait p99, ms | Cores, servers + clients |
| --- | --- | --- | --- | --- |
| 3 | no | L20 W15 | 277 | 11.6 + 13.6 |
| 3 | no | L20 W15, one, 8 network threads (noisy host) | 112 | 13.0 + 12.6 |
| 3 | no | L30 W20, one, R5 | 94 | 11.9 + 12.9 |
| 3 | no | **L40 W25** (wait) | 91 | 13.4 + 12.2 |
| 3 | no | **L400 W400** (cores) | 840 | 3.3 + 5.6 |
| 3 | no | L400 W400, lz4 | 766 | 3.4 + 9.2 |
| 3 | yes | L50 W30 | 2,458 | 5.4 + 6.1 |
| 3 | yes | L100 W30 | 2,785 | 5.3 + 5.9 |
| 3 | yes | L300 W300, lz4 | 2,703 | 4.6 + 10.2 |
| 3 | yes | **L100 W30, one** (wait) | 1,114 | 5.5 + 6.6 |
| 3 | yes | L600 W300, one | 1,114 | 6.1 + 5.8 |
| 48 | yes | L100 W100 | 2,867 | 17.2 + 8.1 |
| 48 | yes | L200 W150, R15 | 2,949 | 13.9 + 7.9 |
| 48 | yes | L100 W100, R15, C1 | 2,621 | 10.1 + 8.4 |
| 48 | yes | **L100 W50, one, R15, C1** (wait) | 1,028 | 9.9 + 7.6 |
| 48 | yes | L50 W100, one, R40, C1 | 1,147 | 9.7 + 7.8 |
| 48 | yes | L800 W400, one, R50, C1 (cores) | 1,270 | 10.3 + 6.4 |
| 48 | no | L80 W80, one, R15, C1 | 750 | 18.9 + 11.7 |
| 48 | no | **L120 W100, one, R20, C1** (wait) | 356 | 18.6 + 11.6 |

With four writers instead of 64 (`--set writers=4`, `batch.size=262144`):

| Brokers | fsync | Settings | Wait p99, ms | Cores |
| --- | --- | --- | --- | --- |
| 3 | no | L8 W10 | 65 | 13.6 + 11.4 |
| 3 | yes | L40 W20, one | 227 | 9.1 + 10.6 |
| 48 | yes | L40 W50, one, R10, C1 | 428 | 17.2 + 9.4 |

Higher rates on three brokers: 300,000 a second with fsync had a p99 of 11 s. Runs at 450,000 (with and without fsync) and
750,000 (without) did not finish within their time limit of about a minute.

**What I got wrong.** I took `linger.ms` for the main setting. With fsync it made no difference: the wait stayed above 2 s
from L50 to L300. Each of 64 producers appends to each of 32 partitions and each append is synced on its own, so the disk
seems to set the length of a round, and a write queues behind five rounds. One request in flight cut the wait by more
than half. Tuning on a shared machine was useless: the p99 of one setting moved between 0.2 and 1.6 s within a run.

## Fewer partitions

What Kafka pays for here is pairs of a producer and a partition: 2,048 with 32 partitions. Someone who sized the topic for
this workload would give it four, one for each worker of a team (`--set streams=4`). Single runs on JDK 25, of 8 s after 14 to
20 s of warm-up, with `batch.size` of 256 KiB to 1 MB:

| Brokers | fsync | Partitions | Settings | Wait p50 / p99, ms | Cores |
| --- | --- | --- | --- | --- | --- |
| 3 | yes | 32 | L100 W30, one, `index.interval.bytes` of 10 MB | 1,032 / 3,424 | 12.0 + 6.1 |
| 3 | yes | 4 | **L20 W15, one** (wait) | 332 / 565 | 3.4 + 5.9 |
| 3 | yes | 4 | The same, with that index, `preallocate` and 8 I/O threads | 326 / 532 | 4.7 + 5.8 |
| 3 | yes | 4 | **L400 W400, one** (cores) | 532 / 967 | 3.3 + 6.5 |
| 3 | no | 4 | **L5 W10** (wait) | 25 / 95 | 11.2 + 13.1 |
| 3 | no | 4 | **L400 W400** (cores) | 467 / 844 | 3.2 + 6.6 |
| 48 | yes | 4 | **L20 W20, one**, Kafka's own replica fetches, 4 network threads, full JIT | 276 / 424 | 5.2 + 6.1 |

On 48 brokers, four partitions leave 36 of them idle. With fsync the wait stays above 300 ms because a partition's 64 appends
are synced one after the other. On a busy machine with four teams and 32 partitions, 64 I/O threads, the sparse index,
preallocation and 11 replica fetchers moved the p99 from 922 ms to 1,155 and 1,204 ms, and four partitions to 317 ms.

```
JAVA_HOME=JDK25 bench-kafka/run workloads/tidewell-3-nodes.json --fsync --set streams=4 --kafka producer.linger.ms=20 \
    --kafka consumer.fetch.max.wait.ms=15 --kafka producer.batch.size=262144
```

## The highest rate

Three brokers, four partitions, 60 teams, JDK 25, `--rate-scale`, `batch.size=1000000` and
`max.partition.fetch.bytes=8000000`. One run each.

| fsync | Writes a second | Settings | Wait p99 | Cores |
| --- | --- | --- | --- | --- |
| yes | 300,000 | L100 W100, one | 709 ms over 30 s | 4.0 + 9.8 |
| yes | 450,000 | L100 W50, one, lz4 | Over 20 s | |
| no | 375,000 | L100 W100 | 350 ms over 30 s | 5.5 + 14.0 |
| no | 450,000 | L100 W50 | 16.7 s | 4.1 + 24.2 |

At 450,000 the generator was the limit, not the brokers. Those two runs came before it [rehearsed](kafka-reads.md) and while
`max.poll.records` was 10,000, so the rates that held are lower bounds.

## What this does not show

All brokers share one disk, which hurts Kafka's many syncs far more than Braid's few. With one producer for each partition,
one consumer a team and JDK 25, earlier runs on a like machine had a p99 of 165 ms (48 brokers, fsync), 62 ms (3, fsync) and
25 ms (3, no fsync), and held 750,000 writes a second. A workload file cannot ask for that, since any writer may write any
key. In `tuning.properties`, the profiles for `cores` with fsync on three brokers, `cores` without on 48, and `rate` are
extrapolated from the first table.
