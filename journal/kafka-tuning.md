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

**What this does not show.** All brokers share one disk, which hurts Kafka's many syncs far more than Braid's few. With
one producer for each partition, one consumer a team and JDK 25, earlier runs on a like machine had a p99 of 165 ms (48
brokers, fsync), 62 ms (3, fsync) and 25 ms (3, no fsync), and held 750,000 writes a second. Those are the harder
targets. The profiles for `cores` with fsync on three brokers, `cores` without on 48, and `rate` are extrapolated from the
rows above.
