# The release of 0.7.0

This is the account of the last stretch of work, from 9a7c0656. Each design has its own entry.

## Regressions against 0.6.1

| What | Now | 0.6.1 | State |
| --- | --- | --- | --- |
| Server cores at Tidewell | 4.5 and 10.6 | 3.0 and 7.3 | The price of the tick |
| 48 nodes on one machine with a quarter of its CPU taken, p99 | 100 ms | 60 | [A round costs a quarter more](withheld-cores.md), with no single cause. |
| A cold start on 48 nodes, p99 | 696, 872, 1,188 ms | 803, 733, 586 | Not fixed |
| The live p99 beside a catch-up by streams | 35, 37, 29 ms | 28, 28, 29 | [Smaller than it was](catching-up.md#the-first-half-second) |
| The live p99 in `speed/catch-up`, two pairs | 52, 63 ms | 43, 59 | The late team is quicker: 3.3 to 3.6 s against 3.8 to 4.3. |
| Kafka's default clients, p99 | 46, 76, 81 ms | 64, 64, 63 | The median fell from 37 to 28. Both bad runs had 71 to 73 ms of the generator's collector, and why is not known. |
| `idle.json`, two pairs | 1.83, 1.69 cores | 1.66, 1.29 | Not fixed |
| Writes beside 240 HTTP workers, p99 | 65 ms | 47 to 56 | Holding pages back only moved the wait. |
| 48 busy separate servers, p99 | 97, 110, 93 ms | 117, 85, 86 | [Level](at-scale.md). The earlier gain of the median went with the last change of the tick. |

## Figures

Three runs in turn of bf019341 against 9ced6fd5, with `vcpu_wait_s` under 1. Every delivery was right. The later commits take back a rule of the size limit, and change two messages.

| p50 / p99, ms | 0.6.1 | 0.7.0 | Ratio of the p99s | Aim |
| --- | --- | --- | --- | --- |
| 3 nodes | 17.0 / 28.3, 16.0 / 26.0, 17.4 / 27.5 | 8.2 / 15.6, 8.9 / 16.3, 8.9 / 16.6 | 0.59 | 8 ms |
| 48 nodes | 23.3 / 36.9, 23.4 / 37.1, 23.4 / 36.6 | 17.4 / 29.4, 17.7 / 31.0, 17.8 / 31.0 | 0.84 | 15 ms |

[Apache Kafka](kafka-wait.md) without fsync has 29 to 33 ms, so the ratio is about 0.55, against an aim of 0.4. A later series in turn had 16 to 17 ms against Kafka's 41 to 79, but the host withheld CPU from Kafka's runs, so it shows nothing. [The source](postgres-beside-debezium.md) has a p99 of 9 ms, which is level with Debezium into a Kafka that does not sync, and a third of it otherwise.
[On separate servers](at-scale.md) no target was met. A thousand machines were refused, so the largest run had 384 servers, and 900 were not simulated either.

## What was built

- [`braid erase`](erasing-a-key.md), which [an independent test](erasing-independent-test.md) found right.
- A tick that [follows the delay of commits](withheld-cores.md), and a least tick and a cap on proxies that end [the collapse of wide clusters](at-scale.md).
- Fixes of wrong answers: a reader from `earliest` that skipped a change after a restore, deleted Kafka records that came back after a recovery, and [others that seeds found](seeds-with-moves.md).
- Packages of one job each. The parts of `shard` and of `kafka` still refer to each other, and 132 files still take `NodeContext`.
- A manual of 31,000 words, from 69,000.

**Taken back:** [the cut at one stamp](lifetimes.md), which hid nearly all history from new readers when a limit was first set. The test's script now gets 98 MB of 150, where it got 0.6, and 0.6.1 gets 111.
**Left off:** moves. Of about 4,800 seeds with them 12 failed, before their fixes, and the gate is 15,000 clean ones. The branch `moves-default` turns them on, and is kept in the history.

## The release's checks

**The audit has no whole pass,** and never had the machine to itself. On 1bd6fc22 it found no loss or wrong answer in the scenarios that finished, and every failure was a wait over its limit.

| Run | Passed | Failed on time | Not finished |
| --- | --- | --- | --- |
| Plain, beside the secured run, and then beside CI | `cuts`, `absent`, `faults`, `probes`, `recovery`, `restore`, `deposed`, `wholesale`, `blackout` | `retention`, `upgrade`, and `slow`, which also missed the 3 s. None was traced. | `heavy`, `broad` |
| Secured, beside the plain run | `absent` | `cuts`, `faults`: waits of over 1 s, the first of them in the first half minute | The other eleven |

Both were stopped after eight minutes, to free the machine for CI. The plain run's remaining scenarios were then played by themselves.

[The independent record](independent-record-of-070.md) and [2,200 fresh seeds](seeds-of-070.md) ran on bf019341, before the cut was taken back. The seeds all passed, and the aim was 20,000. The record found the cut's fault, and no skip, repeat or unannounced loss.
Eight of its nine runs missed a limit on waits, on an overloaded machine.

## Changed checks

[A second reading](release-check-of-070.md) found three that were eased. `Veterans` is restored. The narrow relay in `SlowNodesTest` has a limit of 1 s, where 0.5 s had been tried and 0.6.1 had 3 s; it waits 0.6 s. `peak-worst.json`, a benchmark, has shorter faults, for both releases.
`TickTest` failed CI, since the tick now settles from 3.5 to 3 ms in the seventh second under a crowd, and the test compared the sixth and the seventh. It now watches sixteen seconds, and allows that one step.

## What to do next

1. Wide clusters: a zone's loss costs 25 to 66 s above 96 nodes, where 0.3.0 had 2 to 16 s.
2. Seeds with moves, until 15,000 are clean. One log for each replica set is the largest known gain of the wait.
3. Leaders fill their machines while followers idle, which sets the ceiling of 4,200,000 writes a second on 48 servers.
4. An idempotent Kafka write still takes three commits in a row.
5. Not begun: idle partitions without heap, placing leaders and relays by load, timing the refill of a disk, and snapshots of 100 million keys.
