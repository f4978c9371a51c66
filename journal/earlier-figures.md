# Figures that have left the manual

The manual has only the figures of the present release. These stood in it at 9a7c0656. Most were measured on releases 0.3.0 to 0.6.1, as each says.

From `performance.md`:

## Tidewell

With three replicas and fsync, and default settings unless one is named. Each row had three runs. The table has those in which the host withheld next to no CPU, and the p99s of the others.

| Workload | Wait p50, ms | Wait p99, ms | Server cores | Client cores | p99 in ms, with so many cores withheld |
| --- | --- | --- | --- | --- | --- |
| `tidewell-3-nodes` | 11 | 21 | 4.6 | 5.3 | 105 with 10; 483 with 17 |
| The same with `cluster.moves=true` | 6.8 | 13.5 | 5.8 | 6.6 | 48 with 9; 8,716 with 20 |
| `tidewell`, on 48 nodes | 18, 18 | 31, 31 | 10.8 | 4.5 | 16,908 with 18 |
| The same with `cluster.moves=true` | 15, 14 | 32, 53 | 12.1 | 4.7 | 12,845 with 16 |

```
./braid bench workloads/tidewell-3-nodes.json --set warmup_s=14 --set measure_s=7
./braid bench workloads/tidewell.json --set warmup_s=11 --set measure_s=7 --node-set cluster.moves=true
```

The higher rates were measured on release 0.4.0, with default settings. These are medians and ranges of three runs.

| Workload | Warm-up + span, s | Wait p50, ms | Wait p99, ms | Server cores | Client cores |
| --- | --- | --- | --- | --- | --- |
| `tidewell-3-nodes` at 600,000 writes a second | 14 + 6 | 42 | 84 (58 to 88) | 6.3 (6.2 to 6.3) | 13.4 |
| The same with one team | 16 + 6 | 15 | 24 (23 to 25) | 3.4 (3.2 to 3.5) | 2.1 |
| `capacity`: one team, 3,000,000 a second | 20 + 10 | 37 and 43 | 74 and 86; the third run fell behind | 10.1 and 10.9 | 9.8 and 10.8 |

```
./braid bench workloads/tidewell-3-nodes.json --set warmup_s=16 --set measure_s=6 --rate-scale 4 \
    --set 'teams=[{"name":"live","count":1,"workers":4}]'
./braid bench workloads/capacity.json --set measure_s=10
```

At 3,000,000 a second the nodes write 0.63 GB a second, of the 2.1 that their shared disk can sync.

### On separate machines

Tidewell on 48 servers of two cores in three zones, with a round trip of 2 ms, and tunnels that use the servers' cores. One run. The healthy p99 was 56 ms, on 8.2
server cores. Each fault hit a leader, for 6 to 12 s. The detection of silence has been tuned since.

| Fault | Longest wait, ms | The p99 is healthy again after |
| --- | --- | --- |
| Paused | 790 | 1 s |
| Cut off; in one direction | 593; 978 | 1 s |
| Its packets delayed by 100 ms | 573 | 2 s |
| Its network capped at 20 Mbit/s; its disk at 1 MiB/s | 753; 280 | 1 s |
| It loses 5% of its packets | 360 | Its work does not move. The p99 is 49 to 117 ms. |
| A zone cut off; the cut healed | 1,179; 393 | 2 s |

### HTTP

Three nodes, on a machine that was shared with other work. The first row has a tenth of Tidewell's rate.

| Readers | Options of `braid bench` | Wait p99 of each run, ms | Server cores |
| --- | --- | --- | --- |
| 60 teams, each on the whole feed | `--rate-scale 0.1 --http lines`, one worker a team | 16, 16, 15 | 4.0 to 4.6 |
| One team on 32 connections, 1,000,000 changes a second | `--rate-scale 6.67 --http lines --threads 8`, eight workers | 23, 57, 258 | 4.8 to 8.9 |
| 60 teams of workers in groups | `--rate-scale 0.1 --http workers`, on an idle machine | 70, 74, 78 | 8.7 to 9.1 |

### Catching up

Three runs on three nodes, from the page cache. [The first two rows](../workloads/catching-up/README.md) read 2.4 million changes beside 100,000 live writes a second.

| Reader | Million changes a second | The live team's p99 meanwhile, ms |
| --- | --- | --- |
| One cursor: the first read, and the second | 1.8 to 1.9, and 2.6 to 3.4 | 18 to 19, and 14 to 17 |
| 32 streams | 1.5 to 2.2 | 44 to 55 |
| `workloads/speed/catch-up.json`: 32 streams, written at a high rate | 7.2 to 7.7 | 36 to 43 |

**The rest of this page was measured on release 0.3.0 and the builds that led to it,** where both clusters batched for 20 ms.
A *noisy host* is one that kept the virtual CPUs waiting, which raises waits and cores. [The journal](../journal/runs-of-030.md) has every run.

## Beside Kafka

Tidewell: 150,000 writes a second from 64 writers, three replicas, and 60 teams of four workers on 32 streams. Braid has its
default settings and always fsyncs. Kafka 4.4.0 runs on JDK 25, tuned for wait. Medians and ranges of three runs, which
alternated on one machine, each pair with its own `--set seed=N`.

```
O="--set warmup_s=25 --set measure_s=15"
./braid bench workloads/tidewell.json $O                # and tidewell-3-nodes.json
bench/kafka/run workloads/tidewell.json $O --fsync      # and on three nodes without --fsync
```

| Nodes | System | Wait p50, ms | Wait p99, ms | Wait p99.9, ms | Server cores | Client cores | Largest node, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48 | Braid | 22 | 35 (35 to 36) | 39 (39 to 39) | 5.2 (5.2 to 5.4) | 3.7 (3.7 to 3.8) | 357 |
| 48 | Kafka, fsync | 721 | 1,024 (950 to 1,032) | 1,098 (1,081 to 1,114) | 10.0 (9.7 to 10.4) | 7.5 (7.3 to 7.6) | 933 |
| 3 | Braid | 23 | 37 (36 to 37) | 40 (39 to 41) | 2.1 (2.1 to 2.2) | 3.5 (3.4 to 3.5) | 1,959 |
| 3 | Kafka, fsync | 598 | 1,020 (926 to 1,098) | 1,139 (1,036 to 1,221) | 5.5 (5.4 to 5.5) | 6.2 (5.7 to 6.2) | 4,726 |
| 3 | Kafka, no fsync | 49 | 90 (89 to 94) | 108 (100 to 118) | 13.0 (12.6 to 13.3) | 12.1 (12.1 to 12.4) | 4,761 |

On 48 nodes at the file's full length, 30 + 120 s, one pair of runs gave Braid a p99 of 36 ms on 5.3 server cores, and Kafka 1,245 ms on 9.8.

**This workload is hard on Kafka.** Every writer appends to every one of its 32 partitions, so batches are tiny, and with
fsync each is synced on its own to the one shared disk. It does better on easier work. These are single runs:

| Kafka with | Brokers | fsync | Wait p99, ms | Server cores |
| --- | --- | --- | --- | --- |
| Four partitions in place of 32 (`--set streams=4`) | 48, of which 36 idle | yes | 424 | 5.2 |
| | 3 | yes | 565 | 3.4 |
| | 3 | no | 95 | 11.2 |
| Four writers in place of 64 (`--set writers=4`) | 48 | yes | 428 | 17.2 |
| | 3 | yes | 227 | 9.1 |
| | 3 | no | 65 | 13.6 |
| One producer for each partition and one consumer a team, in a separate test on a like machine | 48 | yes | 165 | 16.1 |
| | 3 | yes | 62 | 7.5 |
| | 3 | no | 25 | 11.9 |

Braid was not run on those easier shapes. Brokers with a disk each were not measured, and would likely do much better with fsync.
[The tuning runs](../journal/kafka-tuning.md) has every setting that was tried, also for cores.

## The highest rate

`./braid bench workloads/speed/highest-rate.json` raises Tidewell's load on three nodes in steps, and holds the top for 30 s.

| System | Writes a second | Wait p99 of each run, ms | Cores, servers + clients |
| --- | --- | --- | --- |
| Braid, `--rate-scale 0.8` | 600,000 | 67, 63, 63 | 6.5 + 13.1 |
| Braid, `--rate-scale 0.88` | 660,000 | 97, 358, 116 | 7.1 + 14.4 |
| Braid | 750,000 | 770, 418, 6,423 | 7.8 + 15.5 |
| Kafka, fsync | 300,000 | 709 | 4.0 + 9.8 |
| Kafka, no fsync | 375,000 | 350 | 5.5 + 14.0 |

750,000 is at the edge, and the machine's speed decides. On a slower one the p99 was 16 to 22 s.

Kafka's rates are single runs with four partitions, and lower bounds: at 450,000 its consumers used up the machine. With lighter
clients it held 750,000 without fsync. Braid's ceiling is CPU, since each node applies every change on one thread. At 750,000
those threads were 70% busy on average, and unevenly. The disk would need about 0.75 of the 1.9 GB a second that it can sync.

## Load and the tick

The tick trades wait for cores. Here both clusters had 20 ms by default, and
`tuning.tick` overrides that. Single runs, but for the defaults, with the options above and these:

| Nodes | Options | Wait p50 / p99, ms | Cores, servers + clients |
| --- | --- | --- | --- |
| 3 | `--node-set tuning.tick=5ms` | 14 / 35 | 5.7 + 6.3 |
| 3 | `--node-set tuning.tick=10ms` | 17 / 32 | 3.5 + 4.8 |
| 3 | None | 23 / 37 | 2.1 + 3.5 |
| 48 | None | 22 / 35 | 5.2 + 3.7 |
| 48 | `--node-set tuning.tick=40ms` | 39 / 64 | 4.4 + 3.5 |
| 3 | `--rate-scale 0.33` | 20 / 32 | 1.1 + 1.3 |
| 3 | `--rate-scale 2` | 27 / 44 | 3.6 + 6.8 |

The single runs had a noisy host. On a quiet one, three nodes had 10 / 18 ms on 4.5 + 5.1 cores with a tick of 5 ms, and
15 / 24 ms on 2.9 + 3.9 with 10 ms.



Security has the cost of TLS, and Monitoring that of the page and the metrics.

## Other work

Single short runs, partly on a noisy host: `./braid bench workloads/NAME.json --set warmup_s=W --set measure_s=M`.

| Workload | W + M, s | Wait p50 / p99 / max, ms | Longest in the warm-up | Cores, servers + clients |
| --- | --- | --- | --- | --- |
| `idle` | 30 + 30 | 5 / 11 / 26 | 80 | 0.6 + 0.1 |
| `own-feeds`, live teams, with `--time-scale 0.3` | 30 + 120 | 23 / 36 / 99 | 1,065 | 5.7 + 2.0 |
| `speed/cold-start` | 0 + 10 | 26 / 191 / 463 | | 3.8 + 4.4 |
| `speed/hot-key` | 5 + 8 | 25 / 39 / 57 | 418 | 1.9 + 2.9 |
| `speed/all-busy` | 5 + 8 | 27 / 53 / 109 | 709 | 3.2 + 4.5 |
| `speed/large-values` | 5 + 8 | 24 / 39 / 52 | 416 | 2.6 + 2.3 |
| `speed/huge-values` | 5 + 8 | 32 / 80 / 102 | 243 | 2.0 + 1.6 |
| `speed/many-writers` | 5 + 8 | 33 / 50 / 105 | 1,204 | 4.1 + 5.0 |
| `speed/reconnect-storm`, the reconnecting teams | 5 + 13 | 23 / 172 / 385 | 301 | 3.0 + 3.0 |
| `faults/stalled-teams`, the healthy team, with `retention_s=8` | 5 + 12 | 25 / 79 / 113 | 190 | 1.6 + 0.4 |

When 48 cold nodes on one machine get Tidewell's whole load at once, the longest wait of the warm-up is 0.5 to 1.3 s. On a shared
machine, `put --file` took 3.3 s for a million lines of 146 MB, and `tail` 2.4 s to print them.

## The other frontends

### Sixty teams of stock Kafka consumers

With 0.5.0, sixty teams that start at once on three new nodes had longest waits of 2.8, 3.1 and 2.8 s, all in the first eight seconds. Apache Kafka had 8.6, 2.4 and 3.0 s
with the same clients. The runs took turns on one machine with 32 cores, of which the clients used 12 to 16:
`bench/kafka/run workloads/tidewell-3-nodes.json --set warmup_s=0 --set measure_s=20`, with and without `--braid-door read`. The rest is of 0.3.0.

Tidewell, written by Braid's own client and read by 240 stock Java consumers through the Kafka frontend. The
consumers have the same settings as against Kafka: `fetch.max.wait.ms` of 30 on three nodes and 50 on 48.

```
O="--fsync --set warmup_s=30 --set measure_s=10"     # on three nodes, warmup_s=20
bench/kafka/run workloads/tidewell.json $O --braid-door read
```

Each run starts cold, on JDK 17. The runs are of three builds on the way to 0.3.0, which fared alike, and some had a noisy host. Kafka's rows are those
above, from another machine.

| Nodes | System | Wait p99 of each run, ms | Server cores | Client cores |
| --- | --- | --- | --- | --- |
| 48 | Braid's frontend | 103, 107, 146, 148, 160, 9,503, 10,486, 12,255, 16,384 | 7.7 to 11.9 | 10.5 to 14.3 |
| 48 | Kafka, fsync | 950, 1,024, 1,032 | 9.7 to 10.4 | 7.3 to 7.6 |
| 3 | Braid's frontend | 76, 82, 86, 96, 100, 100, 110, 1,335, 5,505 | 5.1 to 5.8 | 12.1 to 19.0 |
| 3 | Kafka, fsync | 926, 1,020, 1,098 | 5.4 to 5.5 | 5.7 to 6.2 |

**Six of the frontend's eighteen runs had a p99 above 1 s.** In those, waits reached 11 to 33 s in the warm-up, and the consumers
had not caught up by its end. The cause is not established. In the other runs they reached 1 to 11 s. The largest of 48 nodes
held 506 to 789 MB. Sixty teams that joined 6 s behind on 48 nodes took 38 s to be live, with the machine 96% busy (one run).

Kafka does better with four partitions than with these 32: 424 ms on 5.2 server cores with 48 brokers, and 565 ms on 3.4
with three ([single runs](../journal/kafka-tuning.md)). The frontend uses more cores than that.

### Kafka producers

Three nodes on an idle machine, at 150,000 writes a second, with every delivery checked.

```
bench/kafka/run workloads/tidewell-3-nodes.json --fsync --braid-door write --set warmup_s=15 --set measure_s=10 \
    --set 'teams=[{"name":"live","count":1,"workers":4}]'
```

| Clients | Runs | Rate held | Wait p99, ms | Cores, servers + clients |
| --- | --- | --- | --- | --- |
| 64 idempotent Java producers with `linger.ms=100` | One | 150,099 a second | 116 | 3.2 + 1.4 |

## From PostgreSQL

`bench/postgres/run 2000 20 300000` runs pgbench at scale 20, a source, three nodes and one consumer on a 32-core AMD EPYC virtual machine.
A transaction has four changes, and the consumer checks their number and the balances.

| | Three runs |
| --- | --- |
| From commit to consumer at 2,000 transactions a second: p50 | 5.9, 6.0, 5.7 ms |
| The same: p99 | 9.4, 9.5, 9.0 ms |
| Changes a second out of a backlog, from the consumer's first to its last | 75,000, 87,000, 73,000 |
| The same backlog into `pg_recvlogical`, from its start to its end | 81,000, 74,000, 78,000 |
| The first copy of 2,000,000 rows | 28, 26, 25 s |

The wait begins at PostgreSQL's commit time, so it includes the database's own sync.

## Targets

| Target | Measured | Met |
| --- | --- | --- |
| 48 nodes: a quarter of the p99 of Kafka with fsync; p99.9 at most 100 ms; no more client cores | 35 against 1,024 ms; 39 ms; 3.7 against 7.5 | Yes |
| 48 nodes: half its server cores | 5.2 against 10.0, and 5.3 against 9.8 at full length. On another machine, 4.9. With a tick of 40 ms, 4.4. | Narrowly not, side by side |
| 3 nodes: half the p99 of Kafka without fsync | 37 against 90 ms | Yes |
| 3 nodes: half the server cores of Kafka with fsync | 2.1 against 5.5 | Yes |
| 3 nodes: twice the rate of Kafka with fsync, and more than without | 660,000 against at least 300,000 and 375,000 | Yes, against lower bounds |
| 3 nodes: 750,000 writes a second with a p99 under 1 s | 0.4, 0.8 and 6.4 s | No: two runs of three |
| `idle`: one server core, and a p99 of 25 ms | 0.6 cores, 11 ms. On another machine, 1.2 cores. | Yes, in one run |
| `idle` with ten times the partitions: within 1.25 times that | 0.62 cores and 13 ms, against 0.60 and 11 | Yes |
| 48 nodes: 400 MB resident a node, and 100 bytes a replica for an idle partition | 358 MB at full length; 94 bytes | Yes |
| `own-feeds`: the late reader reads under 2% of the bytes stored, and is live within 1 s | 0.15%, 0.07 s | Yes |

[The tick](../journal/tick.md) and [the highest rate](../journal/busy-writers.md) have the profiles and the designs that were tried.

## Through faults

Single runs of `./braid bench workloads/NAME.json`, on 48 nodes under Tidewell's load.

| Workload | Event | Result |
| --- | --- | --- |
| `tidewell-faults`, once on a quiet host and once on a noisy one | The busiest node is killed | Longest wait 74 ms, and at most 120 ms |
| | A move, also while a node is down | 51 ms, and 258 ms |
| | A node is paused for 8 s | 48 ms, and 1,417 ms |
| | A node is cut off for 15 s | 930 ms, and 971 ms |
| | The whole run | p99 35 ms, and 84 ms |
| `faults/rolling-restart` | Each node is killed and restarted in turn | Longest wait 158 ms |
| `rolling-upgrade`, on 3 nodes, three runs of `testing/next-release/bench` | Each node is stopped and upgraded in turn | p99 61 to 66 ms, longest wait 192 to 229 ms |
| `faults/minute-behind`, on a noisy host | A team starts a minute behind, history in the page cache | It reads 2.1 million changes a second, and is live in 4.5 s. Live teams: p99 70 ms, longest wait 186 ms. |
| `reshuffles/healthy` | Moves and resizes, with `--time-scale 0.3` | Longest wait 348 ms, at the resize from 32 to 50 streams |
| `reshuffles/storm` | 12 nodes at 30,000 writes a second; moves and resizes over kills, pauses and cuts | Live teams: longest wait 930 ms |

Expect about 1 s from a pause, as from a cut. The node whose pause cost nothing probably led no shard, as most of 48 do not.

From `feeds.md`:

### What a move costs

| Event | Took | Longest wait in the next second |
| --- | --- | --- |
| Move 30% of a stream | 88 ms | 118 ms |
| Move 50% of a stream | 34 ms | 176 ms |
| 32 to 50 streams | 78 ms | 108 ms |
| 50 to 8 streams | 46 ms | 52 ms |
| 8 to 32 streams | 41 ms | 85 ms |

The longest wait of the whole run, 180 ms, came between moves. This is one run of 12 nodes and 60 groups at 15,000 writes a
second, on one 32-core virtual machine that was busy with other work:
`./braid bench workloads/reshuffles/healthy.json --set nodes=12 --set warmup_s=20 --rate-scale 0.1`.

From `neighbours.md`:

## Beside a flood

A healthy team writes and reads 15,000 changes a second with the Java client, and every delivery is checked. Each figure is one
run of 15 s, on a shared and busy 32-core AMD EPYC virtual machine. The first two rows are of three nodes, and the others of one.

| The flood | The healthy team's p99 | What the flood got |
| --- | --- | --- |
| 4 clients write values of 1 MiB to another table | 44 ms | 417 MiB a second |
| 16 clients do | 43 and 56 ms | 377 and 342 MiB a second |
| One token opens HTTP readers without end, on a node that takes 2,000 connections | 22 ms | 1,600 readers |
| One token stalls 40 uploads of 15 MB, which the node's memory can hold | 19 ms | All 40 |

```sh
workloads/neighbours/run ./braid out --set writers=16
workloads/neighbours/run-http ./braid out readers
```

From `security.md`:

## Cost

TLS adds about 7 µs of CPU to a small message, and 0.5 ns to each byte, for its sender and its receiver together. So it
costs most where many teams read. In one pair of short runs each, on a shared 32-core AMD EPYC virtual machine, it added
5% to the servers' cores at Tidewell's load on 48 nodes, and 24% on three. To measure it on yours, run
`./braid bench workloads/tidewell.json` with and without `--secure`.

A writer's rights cost about 20 ns a change, and a reader's nothing once it has subscribed.

From `monitoring.md`:

## What watching costs

Nothing is gathered unless somebody asks. One of the catalog's three nodes gathers for all viewers and scrapes. In a large
cluster its questions travel down a tree, so watching adds few links to any node. The busy partitions come from the
readiness sets of the shards' leaders, so idle ones are never visited. A hidden browser tab stops asking.

While all is calm, the page asks only the leaders each second. Lags are measured at most every 2 s for the page, and less
often above 250 streams over all groups: every 15 s for 60 groups of 32. Above 4,000 streams, the groups that have workers or were caught up most recently are
still measured every 10 s, up to about 1,300 streams. A measurement that is over 45 s old counts as unknown, and says its age.

With the page open and every node scraped every 15 s, watching adds about 1.6% to the cores that 48 nodes use at Tidewell's
load, with 60 groups of 32 streams. The standard error is 0.3%.

| Run | Cores added, with the standard error | To | Share |
| --- | --- | --- | --- |
| 1 | 0.065 ± 0.024 | 5.23 | 1.2% |
| 2 | 0.101 ± 0.016 | 4.81 | 2.1% |
| 3 | 0.080 ± 0.026 | 4.89 | 1.6% |

Each run compares all CPU time of the nodes over 72 alternating windows of 3 s, on an otherwise idle 32-core AMD EPYC
virtual machine: `experiments/watching/cost --rounds 18`, before release 0.4.0.

From `storage.md`:

## Costs

Measured with `experiments/readiness/run Costs` and `run CatchUp`, on the traffic of `workloads/tidewell.json`, on five
cores of an AMD EPYC virtual machine that was busy with other work, so times are rough. The figures are for storage alone, without merging or a network,
and but for the size they are from when history was LZ4.

| What | Figure |
| --- | --- |
| Catching up on a node's 6 shards, 64 KB a read | 3.8 to 5.7 million changes a second on two threads, and 4.7 million out of the page cache |
| The same, for each second of CPU | 2.1 to 3.0 million; 3.3 to 3.6 million at 512 KB a read; 1.8 to 2.0 million with every partition busy |
| Catching up on 96 shards of one node at once, which overflows the 32 MiB | 1.9 to 2.0 million a second and 1.0 to 1.1 million a second of CPU; each byte is read 5 times |
| Catching up on a table with one change in 7,500 | Reads 0.07% of the bytes stored |
| Size on disk, from whole clusters | 30 to 34% of the changes' bytes |
| Opening a shard with 500 files, and with 5,000 | 0.2 to 0.4 ms; the first history read is answered after 2 to 5 ms, and 9 to 16 ms |
| Counting some partitions' changes up to an old stamp, for a Kafka offset | 1 ms |
| An idle partition | 78 to 93 bytes of heap for each replica; nothing if never written |

What a write of 200 bytes costs each of three nodes, beside idle partitions and groups, from `experiments/idle-costs/run`
on a very busy 32-core virtual machine. Each size was run once; bytes vary by about 5% between runs, and CPU time by 20%.

| Idle, for each shard | Times Tidewell's | Bytes to disk | CPU time, µs |
| --- | --- | --- | --- |
| 417, 4,170 and 41,700 partitions | 1, 10, 100 on 96 shards | 547, 554, 568 | 3.6, 3.5, 4.0 |
| 3,333, 33,333 and 333,333 partitions | 1, 10, 100 on 12 shards | 569, 572, 553 | 3.6, 3.6, 3.9 |
| 5, 50 and 500 groups | 1, 10, 100 on 12 shards | 547, 563, 559 | 3.6, 3.4, 2.6 |

The header of each history file still lists every partition ever written: up to 5 MB for 64 MiB of log at the limit.

From `http.md`:

## Speed

A node serves HTTP on up to four threads. Each makes the JSON of a page once for all its readers, and compresses it once.

| One connection reads | Changes a second |
| --- | --- |
| Lines | About 500,000 |
| Lines in gzip, which are a fifth of the size | 200,000 |
| Pages of 10,000 for a group, each committed | 200,000 |
| Pages of 1,000, likewise | 40,000 |

For more, read streams side by side: a team has taken 1,000,000 a second that way. Lines and events cost a node least. Each
page opens its streams anew, and a worker's page also takes two writes to its group.
Performance has the waits and the commands.

From `orchestrators.md`:

## What was run

| Run | Result |
| --- | --- |
| `OrchestratedTest`: three processes without files start one by one, each once the last is ready. Then each moves to another port under load. | Every write is read once and in order, by clients that were given only the first addresses. |
| [`experiments/orchestrator/run.py`](../experiments/orchestrator/run.py): the StatefulSet's own variables, names and readiness probe, with TLS. Once it is safe to stop, each node restarts at a new IP number during 15,000 writes a second. | 660,688 deliveries checked; the longest wait was 518 ms. One run, on loopback and four busy cores. |

Not run: building the image, any container, `kubectl`, the StatefulSet's volumes, secrets and disruption budget, and a real name service.

From `promises.md`:

### Results

**On this release, 10 of the 14 scenarios passed in one plain run.** It shared an overloaded 32-core virtual machine. There is no whole run with `--secure`.
Every failure was a long wait, or a reader that fell behind until it expired. Both are known issues. No answer was wrong.

```
testing/audit/run --jobs 2 --upgrade-from braid-0.6.0.jar
```

| Scenario | Result |
| --- | --- |
| `cuts` | Kafka readers waited up to 1.5 s in the first 20 s |
| `absent` | Waits of up to 3.5 s in the first 20 s, and one of 3.6 s through a fault |
| `heavy` | Three readers expired |
| `broad` | Five readers expired, and one waited 1.3 s when healthy |
| `faults`, `slow`, `retention`, `blackout`, `upgrade`, `probes` | Passed |
| `recovery`, `deposed`, `wholesale`, `restore` | Passed |

Each scenario but `probes` recorded 35,000 to 234,000 acknowledged writes. The last four give up writes on purpose, and stop most timed readers.

No check limits how far slow readers fall behind while a node is down or catching up.

This release has not been audited on separate machines. [The journal](../journal/audit.md#the-runs-of-030) has
the runs of 0.3.0 on 48 machines. With 576 shards on one-core machines, the 1-second promise held with little to spare.
