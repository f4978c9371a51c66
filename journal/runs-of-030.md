# The benchmark runs of 0.3.0

These were measured on release 0.3.0 and the commits that led to it, where both clusters batched for 20 ms. Unless noted, one otherwise idle
virtual machine (32 AMD EPYC cores, JDK 17) held every node and client. A *noisy host* is one that kept the virtual CPUs waiting.
[Performance](../docs/performance.md) has the latest figure for each subject.

## Beside Kafka

Tidewell: 150,000 writes a second from 64 writers, three replicas, and 60 teams of four workers on 32 streams. Braid has its
default settings and always fsyncs. Kafka 4.4.0 runs on JDK 25, tuned for wait. Medians and ranges of three alternating runs
of commit `4c79be8`, with the seeds 101 to 103. [The baseline](baseline.md) is commit `c74d947`,
the first to run Tidewell, with its own benchmark tool.

```
O="--set warmup_s=25 --set measure_s=15 --set seed=101"
./braid bench workloads/tidewell.json $O                # and tidewell-3-nodes.json
bench/kafka/run workloads/tidewell.json $O --fsync      # and on three nodes without --fsync
```

| Nodes | System | Wait p50, ms | Wait p99, ms | Wait p99.9, ms | Server cores | Client cores | Largest node, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48 | Braid | 22 | 35 (35 to 36) | 39 (39 to 39) | 5.2 (5.2 to 5.4) | 3.7 (3.7 to 3.8) | 357 |
| 48 | The baseline | 24 | 39 (38 to 47) | 58 (44 to 65) | 7.4 (6.7 to 7.6) | 3.9 (3.7 to 4.0) | 335 |
| 48 | Kafka, fsync | 721 | 1,024 (950 to 1,032) | 1,098 (1,081 to 1,114) | 10.0 (9.7 to 10.4) | 7.5 (7.3 to 7.6) | 933 |
| 3 | Braid | 23 | 37 (36 to 37) | 40 (39 to 41) | 2.1 (2.1 to 2.2) | 3.5 (3.4 to 3.5) | 1,959 |
| 3 | The baseline | 13 | 28 (28 to 63) | 45 (37 to 85) | 5.2 (5.0 to 5.6) | 5.4 (5.3 to 5.8) | 1,202 |
| 3 | Kafka, fsync | 598 | 1,020 (926 to 1,098) | 1,139 (1,036 to 1,221) | 5.5 (5.4 to 5.5) | 6.2 (5.7 to 6.2) | 4,726 |
| 3 | Kafka, no fsync | 49 | 90 (89 to 94) | 108 (100 to 118) | 13.0 (12.6 to 13.3) | 12.1 (12.1 to 12.4) | 4,761 |

On three nodes the baseline waits less, for 2.5 times the server cores; [a shorter tick](#load-and-the-tick) makes that trade
today. Its worst run at each size was on a noisy host.

The later commits are no slower. Each alternated with `4c79be8` on another machine, with the same options (`eb0b32b` with the seeds 111 to 113):

| Nodes | Commit | Wait p99, ms | Server cores | Client cores |
| --- | --- | --- | --- | --- |
| 48 | `eb0b32b` | 35 (35 to 36) | 5.3 (5.1 to 5.4) | 3.7 (3.7 to 3.7) |
| 48 | `4c79be8` | 36 (35 to 37) | 5.5 (5.0 to 5.9) | 3.8 (3.6 to 4.1) |
| 48 | `1cc6396` | 35 (35 to 35) | 4.9 (4.8 to 4.9) | 3.5 (3.5 to 3.6) |
| 48 | `4c79be8` | 35 (35 to 37) | 5.1 (5.0 to 5.9) | 3.7 (3.5 to 4.0) |
| 3 | `1cc6396` | 37 (36 to 37) | 2.2 (2.0 to 2.2) | 3.5 (3.3 to 3.5) |
| 3 | `4c79be8` | 37 (37 to 37) | 2.2 (2.1 to 2.3) | 3.6 (3.4 to 3.6) |

Next is `4c79be8` on 48 nodes at the file's full length, 30 + 120 s, in the order run. The host was noisy in the last three
runs (545 to 855 s of waiting, against under 50), so the first pair is the fair one.

| System | Seed | Wait p99 / p99.9 / max, ms | Cores, servers + clients |
| --- | --- | --- | --- |
| Braid | 101 | 36 / 40 / 65 | 5.3 + 3.8 |
| Kafka, fsync | 101 | 1,245 / 1,630 / 2,245 | 9.8 + 7.9 |
| Braid | 102 | 35 / 38 / 60 | 4.9 + 3.6 |
| Kafka, fsync | 102 | 2,425 / 2,802 / 3,703 | 8.3 + 7.5 |
| Braid | 103 | 67 / 94 / 219 | 6.7 + 4.3 |
| Kafka, fsync | 103 | 2,327 / 2,736 / 3,916 | 8.0 + 7.4 |

**This workload is hard on Kafka.** Every writer appends to every one of its 32 partitions, so batches are tiny, and with
fsync each is synced on its own to the one shared disk. It does better on easier work. These are single runs:

| Kafka with | Brokers | fsync | Wait p99, ms | Server cores |
| --- | --- | --- | --- | --- |
| Four partitions in place of 32 (`--set streams=4`) | 48, of which 36 idle | yes | 424 | 5.2 |
| | 3 | yes | 565 | 3.4 |
| | 3 | no | 95 | 11.2 |
| One producer for each partition and one consumer a team, in a separate test on a like machine | 48 | yes | 165 | 16.1 |
| | 3 | yes | 62 | 7.5 |
| | 3 | no | 25 | 11.9 |

[The tuning runs](kafka-tuning.md) has every setting that was tried, also for cores.

## The highest rate

`./braid bench workloads/speed/highest-rate.json` raises Tidewell's load on three nodes in steps, and holds the top for 30 s.
Braid's runs alternate between `4c79be8` and version 0.2.0 (`be4866b`), with the seeds 201 to 203.

| System | Writes a second | Wait p99 of each run, ms | Cores, servers + clients | Version 0.2.0, ms |
| --- | --- | --- | --- | --- |
| Braid, `--rate-scale 0.8` | 600,000 | 67, 63, 63 | 6.5 + 13.1 | 426, 98, 180 |
| Braid, `--rate-scale 0.88` | 660,000 | 97, 358, 116 | 7.1 + 14.4 | 381, 143, 178 |
| Braid | 750,000 | 770, 418, 6,423 | 7.8 + 15.5 | 17,957, 440, 795 |
| Kafka, fsync | 300,000 | 709 | 4.0 + 9.8 | |
| Kafka, no fsync | 375,000 | 350 | 5.5 + 14.0 | |

750,000 is at the edge, and the machine's speed decides. On a slower one, code from shortly before 0.3.0 had a p99 of 16 to 22 s.

Kafka's rates are single runs with four partitions, and lower bounds: at 450,000 its consumers used up the machine. With lighter
clients it held 750,000 without fsync. Braid's ceiling is CPU, since each node applies every change on one thread. At 750,000
those threads were 70% busy on average, and unevenly. The disk would need about 0.75 of the 1.9 GB a second that it can sync.

## Load and the tick

The [tick](../docs/architecture.md#few-messages) trades wait for cores. Here both clusters had 20 ms by default, and
`tuning.tick` overrides that. Single runs of `4c79be8`, but for the defaults, with the options above and these:

| Nodes | Options | Wait p50 / p99, ms | Cores, servers + clients |
| --- | --- | --- | --- |
| 3 | `--node-set tuning.tick=5ms` | 14 / 35 | 5.7 + 6.3 |
| 3 | `--node-set tuning.tick=10ms` | 17 / 32 | 3.5 + 4.8 |
| 3 | None | 23 / 37 | 2.1 + 3.5 |
| 48 | None | 22 / 35 | 5.2 + 3.7 |
| 48 | `--node-set tuning.tick=40ms` | 39 / 64 | 4.4 + 3.5 |
| 3 | `--rate-scale 0.33` | 20 / 32 | 1.1 + 1.3 |
| 3 | `--rate-scale 2` | 27 / 44 | 3.6 + 6.8 |

The single runs had a noisy host. On a quiet one, `97f0480` had 10 / 18 ms on 4.5 + 5.1 cores with a tick of 5 ms, and
15 / 24 ms on 2.9 + 3.9 with 10 ms.

![Wait against load](wait-against-load.png)

[Security](../docs/security.md) has the cost of TLS, and [Monitoring](../docs/monitoring.md) that of the page and the metrics.

## Other work

Single short runs of `4c79be8`, partly on a noisy host: `./braid bench workloads/NAME.json --set warmup_s=W --set measure_s=M`.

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
machine, with an earlier commit, `put --file` took 3.3 s for a million lines of 146 MB, and `tail` 2.4 s to print them.

## The other frontends

### Sixty teams of stock Kafka consumers

Tidewell, written by Braid's own client and read by 240 stock Java consumers through the [Kafka frontend](../docs/kafka.md). The
consumers have the same settings as against Kafka: `fetch.max.wait.ms` of 30 on three nodes and 50 on 48.

```
O="--fsync --set warmup_s=30 --set measure_s=10"     # on three nodes, warmup_s=20
bench/kafka/run workloads/tidewell.json $O --braid-door read
```

Each run starts cold, on JDK 17, with the seeds 101 to 103, or 111 to 113 in the first two rows. Kafka's rows are those [above](#beside-kafka), from another machine.

| Nodes | System | Wait p99 of each run, ms | Server cores | Client cores |
| --- | --- | --- | --- | --- |
| 48 | Braid's frontend, `eb0b32b` | 146, 9,503, 107 | 8.9 (7.7 to 11.6) | 12.2 (10.5 to 14.2) |
| 48 | Braid's frontend, `4c79be8`, alternating with it | 16,384, 12,255, 160 | 10.9 (8.6 to 11.2) | 12.0 (11.7 to 14.3) |
| 48 | Braid's frontend, `1cc6396` | 10,486, 148, 103 | 8.2 (8.0 to 11.9) | 11.6 (10.8 to 14.1) |
| 48 | Kafka, fsync | 950, 1,024, 1,032 | 10.0 (9.7 to 10.4) | 7.5 (7.3 to 7.6) |
| 3 | Braid's frontend, `1cc6396` | 86, 82, 96 | 5.3 (5.2 to 5.5) | 12.6 (12.5 to 13.8) |
| 3 | Braid's frontend, `4c79be8`, alternating with it | 1,335, 100, 100 | 5.2 (5.1 to 5.6) | 13.8 (13.7 to 17.5) |
| 3 | Braid's frontend, `4c79be8`, noisy host | 5,505, 110, 76 | 5.7 (5.2 to 5.8) | 12.9 (12.1 to 19.0) |
| 3 | Kafka, fsync | 1,020, 926, 1,098 | 5.5 (5.4 to 5.5) | 6.2 (5.7 to 6.2) |

**Six of the frontend's eighteen runs had a p99 above 1 s.** In those, waits reached 11 to 33 s in the warm-up, and the consumers
had not caught up by its end. The cause is not established. In the other runs they reached 1 to 11 s. The largest of 48 nodes
held 506 to 789 MB. With `97f0480`, sixty teams that joined 6 s behind on 48 nodes took 38 s to be live, with the machine 96%
busy (one run).

Kafka does better with four partitions than with these 32: 424 ms on 5.2 server cores with 48 brokers, and 565 ms on 3.4
with three ([single runs](kafka-tuning.md)). The frontend uses more cores than that.

### Kafka producers

Three nodes on an idle machine, at 150,000 writes a second, with every delivery checked.

```
bench/kafka/run workloads/tidewell-3-nodes.json --fsync --braid-door write --set warmup_s=15 --set measure_s=10 \
    --set 'teams=[{"name":"live","count":1,"workers":4}]'
```

| Clients | Runs | Rate held | Wait p99, ms | Cores, servers + clients |
| --- | --- | --- | --- | --- |
| 64 idempotent Java producers with `linger.ms=100` | One, `1cc6396` | 150,099 a second | 116 | 3.2 + 1.4 |


## Targets

| Target | Measured | Met |
| --- | --- | --- |
| 48 nodes: a quarter of the p99 of Kafka with fsync; p99.9 at most 100 ms; no more client cores | 35 against 1,024 ms; 39 ms; 3.7 against 7.5 | Yes |
| 48 nodes: half its server cores | 5.2 against 10.0, and 5.3 against 9.8 at full length. On another machine, 4.9 (`1cc6396`). With a tick of 40 ms, 4.4. | Narrowly not, side by side |
| 3 nodes: half the p99 of Kafka without fsync | 37 against 90 ms | Yes |
| 3 nodes: half the server cores of Kafka with fsync | 2.1 against 5.5 | Yes |
| 3 nodes: twice the rate of Kafka with fsync, and more than without | 660,000 against at least 300,000 and 375,000 | Yes, against lower bounds |
| 3 nodes: 750,000 writes a second with a p99 under 1 s | 0.4, 0.8 and 6.4 s | No: two runs of three |
| `idle`: one server core, and a p99 of 25 ms | 0.6 cores, 11 ms. On another machine, `f22f174` took 1.2 cores. | Yes, in one run |
| `idle` with ten times the partitions: within 1.25 times that | 0.62 cores and 13 ms, against 0.60 and 11 | Yes |
| 48 nodes: 400 MB resident a node, and 100 bytes a replica for an idle partition | 358 MB at full length; 94 bytes with an earlier commit | Yes |
| `own-feeds`: the late reader reads under 2% of the bytes stored, and is live within 1 s | 0.15%, 0.07 s | Yes |

[The tick](tick.md) and [the highest rate](busy-writers.md) have the profiles and the designs that were tried.

## Through faults

Single runs of `./braid bench workloads/NAME.json`, on 48 nodes under Tidewell's load.

| Workload | Commit | Event | Result |
| --- | --- | --- | --- |
| `tidewell-faults` | `1cc6396`, and `4c79be8` on a noisy host | The busiest node is killed | Longest wait 74 ms, and at most 120 ms |
| | | A move, also while a node is down | 51 ms, and 258 ms |
| | | A node is paused for 8 s | 48 ms, and 1,417 ms |
| | | A node is cut off for 15 s | 930 ms, and 971 ms |
| | | The whole run | p99 35 ms, and 84 ms |
| `faults/rolling-restart` | `4c79be8` | Each node is killed and restarted in turn | Longest wait 158 ms |
| `faults/minute-behind` | `4c79be8`, noisy host | A team starts a minute behind, history in the page cache | It reads 2.1 million changes a second, and is live in 4.5 s. Live teams: p99 70 ms, longest wait 186 ms. |
| `reshuffles/healthy` | `4c79be8` | Moves and resizes, with `--time-scale 0.3` | Longest wait 348 ms, at the resize from 32 to 50 streams |
| `reshuffles/storm` | `4c79be8` | 12 nodes at 30,000 writes a second; moves and resizes over kills, pauses and cuts | Live teams: longest wait 930 ms |

Expect about 1 s from a pause, as from a cut. The node whose pause cost nothing probably led no shard, as most of 48 do not.
