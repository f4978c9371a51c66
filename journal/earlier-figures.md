# The figures of earlier releases

The manual gives only figures of the present release. These stood in it until 0.6.0. Unless a section names its release, it was measured on 0.4.0 or the builds that led to it.
Unless noted, one virtual machine with 32 AMD EPYC cores held every node and client. "Now" and "the present" mean the time of the measurement.

On three nodes at 600,000 writes a second, 0.4.0 had a p99 of 84 ms (58 to 88) on 6.3 server cores with sixty teams, and of 24 ms (23 to 25) on 3.4 with one.

## Faults on 48 machines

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

## HTTP

Three nodes, on a machine that was shared with other work. The first row has a tenth of Tidewell's rate.

| Readers | Options of `braid bench` | Wait p99 of each run, ms | Server cores |
| --- | --- | --- | --- |
| 60 teams, each on the whole feed | `--rate-scale 0.1 --http lines`, one worker a team | 16, 16, 15 | 4.0 to 4.6 |
| One team on 32 connections, 1,000,000 changes a second | `--rate-scale 6.67 --http lines --threads 8`, eight workers | 23, 57, 258 | 4.8 to 8.9 |
| 60 teams of workers in groups | `--rate-scale 0.1 --http workers`, on an idle machine with 0.5.0 | 117, 117, 113 | 9.8 to 10.0 |

## One HTTP connection

A node serves HTTP on up to four threads. Each makes the JSON of a page once for all its readers, and compresses it once.

| One connection reads | Changes a second |
| --- | --- |
| Lines | About 500,000 |
| Lines in gzip, which are a fifth of the size | 200,000 |
| Pages of 10,000 for a group, each committed | 200,000 |
| Pages of 1,000, likewise | 40,000 |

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

## A feed's move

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

## Watching

Nothing is gathered unless somebody asks. One of the catalog's three nodes gathers for all viewers and scrapes. In a large
cluster its questions travel down a tree, so watching adds few links to any node. The busy partitions come from the
readiness sets of the shards' leaders, so idle ones are never visited. A hidden browser tab stops asking.

While all is calm, the page asks only the leaders each second. Lags are measured at most every 2 s for the page, and less
often above 250 streams over all groups: every 15 s for 60 groups of 32.

With the page open and every node scraped every 15 s, watching adds about 1.6% to the cores that 48 nodes use at Tidewell's
load, with 60 groups of 32 streams. The standard error is 0.3%.

| Run | Cores added, with the standard error | To | Share |
| --- | --- | --- | --- |
| 1 | 0.065 ± 0.024 | 5.23 | 1.2% |
| 2 | 0.101 ± 0.016 | 4.81 | 2.1% |
| 3 | 0.080 ± 0.026 | 4.89 | 1.6% |

Each run compares all CPU time of the nodes over 72 alternating windows of 3 s, on an otherwise idle 32-core AMD EPYC
virtual machine: `experiments/watching/cost --rounds 18`, before release 0.4.0.

## TLS and tokens

TLS adds about 7 µs of CPU to a small message, and 0.5 ns to each byte, for its sender and its receiver together. So it
costs most where many teams read. In one pair of short runs each, on a shared 32-core AMD EPYC virtual machine, it added
5% to the servers' cores at Tidewell's load on 48 nodes, and 24% on three. To measure it on yours, run
`./braid bench workloads/tidewell.json` with and without `--secure`.

A token is looked up once for each connection. A writer whose rights name tables costs its proxy about 20 ns a change,
and a reader's rights cost nothing after it has subscribed.

## Storage

These rough figures are for storage alone, from `experiments/readiness/run Costs` with Tidewell's traffic on a busy AMD EPYC virtual machine, and but for the size from when history was LZ4.

| What | Figure |
| --- | --- |
| Catching up on a table with one change in 7,500 | Reads 0.07% of the bytes stored |
| Size on disk, from whole clusters | 30 to 34% of the changes' bytes |
| Opening a shard with 500 files, and with 5,000 | 0.2 to 0.4 ms; the first history read is answered after 2 to 5 ms, and 9 to 16 ms |
| Counting some partitions' changes up to an old stamp, for a Kafka offset | 1 ms |

`workloads/speed/idle-partitions.json` writes to ten million partitions on heaps of 256 MB.

## The catalog

| Simulated, idle | 48 nodes | 250 | 912 |
| --- | --- | --- | --- |
| Size of the catalog, without tables | 3 KB | 19 KB | 74 KB |
| Messages a second to and from the three founders together, for all purposes | 240 | 309 | 240 |
| Links of a node: mean, most | 6.1, 16 | 6.2, 20 | 6.0, 16 |
| A new table, until every node has it | 9 ms | 10 ms | 10 ms |
| Messages at the founders for it | 60 | 60 | 62 |
| Status | 13 ms | 14 ms | 14 ms |
| Status, with one zone of three silent | 2.4 s | 2.5 s | 3.5 s |

These are counts and simulated times from the real node code, with a round trip of 2 ms, not from machines. Each column is one run of
[`experiments/catalog-scale/probe NODES 0`](../experiments/catalog-scale/README.md).

# Release 0.3.0 on one machine

This part was measured on release 0.3.0 and the builds that led to it, where both clusters batched for 20 ms.
A *noisy host* is one that kept the virtual CPUs waiting, which raises waits and cores. [The journal](runs-of-030.md) has every run.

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
[The tuning runs](kafka-tuning.md) has every setting that was tried, also for cores.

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

Tidewell, written by Braid's own client and read by 240 stock Java consumers through the [Kafka frontend](../docs/kafka.md). The
consumers have the same settings as against Kafka: `fetch.max.wait.ms` of 30 on three nodes and 50 on 48.

```
O="--fsync --set warmup_s=30 --set measure_s=10"     # on three nodes, warmup_s=20
bench/kafka/run workloads/tidewell.json $O --braid-door read
```

Each run starts cold, on JDK 17. The runs are of three builds on the way to 0.3.0, which fared alike, and some had a noisy host. Kafka's rows are those
[above](#beside-kafka), from another machine.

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
with three ([single runs](kafka-tuning.md)). The frontend uses more cores than that.

### Kafka producers

Three nodes on an idle machine, at 150,000 writes a second, with every delivery checked.

```
bench/kafka/run workloads/tidewell-3-nodes.json --fsync --braid-door write --set warmup_s=15 --set measure_s=10 \
    --set 'teams=[{"name":"live","count":1,"workers":4}]'
```

| Clients | Runs | Rate held | Wait p99, ms | Cores, servers + clients |
| --- | --- | --- | --- | --- |
| 64 idempotent Java producers with `linger.ms=100` | One | 150,099 a second | 116 | 3.2 + 1.4 |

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
| 48 nodes: 400 MB resident a node, and 100 bytes a replica for an idle partition | 358 MB at full length; none | Yes |
| `own-feeds`: the late reader reads under 2% of the bytes stored, and is live within 1 s | 0.15%, 0.07 s | Yes |

[The tick](tick.md) and [the highest rate](busy-writers.md) have the profiles and the designs that were tried.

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
| `faults/minute-behind`, on a noisy host | A team starts a minute behind, history in the page cache | It reads 2.1 million changes a second, and is live in 4.5 s. Live teams: p99 70 ms, longest wait 186 ms. |
| `reshuffles/healthy` | Moves and resizes, with `--time-scale 0.3` | Longest wait 348 ms, at the resize from 32 to 50 streams |
| `reshuffles/storm` | 12 nodes at 30,000 writes a second; moves and resizes over kills, pauses and cuts | Live teams: longest wait 930 ms |

Expect about 1 s from a pause, as from a cut. The node whose pause cost nothing probably led no shard, as most of 48 do not.

# Scaling

Earlier releases of Braid have run on 48, 240 and 912 separate one-core servers, at up to 2.85 million writes a second. In every run each delivery
was checked, and none was lost, repeated, damaged or out of order.

| Target | Measured | Met |
| --- | --- | --- |
| Tidewell's p99 at most 50 ms on separate machines | 32 ms on one core each, 31 ms on two | Yes, but not with one core on [slow machines](#sixty-teams) |
| p99 at most 100 ms with 900 servers, 1,000,000 partitions and 3,000 writes a second for each | 79 ms on 912 | Yes |
| CPU for each write within 1.5 times that of 48 servers | 1.12 times on 240, 1.34 on 912 | Yes |
| At most 3 s through the loss of a machine | 1.0 s on 48 and 240, 1.2 s on 912 | Yes |
| Writes, reads and failover go on without the catalog's majority | Longest wait 1.8 s on 240, 1.5 s on 912 | Yes |
| The catalog's leader under half a core | 0.18 on 912, with its six shards | Yes |
| A node's links to other nodes do not grow | The most: 37 on 48, 56 on 240 and 43 on 912. The mean: 9 to 14 at every size. | The mean; the most from 240 up, once the cluster [has formed](#who-talks-to-whom) |
| A cursor does not grow | 48 bytes at every size | Yes |
| A table of 1,000,000 partitions in under 10 s | 0.9 s on 912 | Yes |

![Waits, CPU for each write and links, measured on 48, 240 and 912 servers](scaling.png)

## Who talks to whom

```
writer --> [proxy] --> proxy --> leader --> relay --> reader
        above 96 nodes
```

[One rule](../docs/architecture.md#routing) gives the roles. A lowest **branch** has up to 32 leaders: by default 96 nodes, in 32
[replica sets](../docs/nodes.md#placement). Its leaders replicate and merge, and its followers take the other roles.

| Role | How many | Job | Sends to |
| --- | --- | --- | --- |
| Proxy | By load; at each level at least one for each 16 nodes | Passes batches on, in one message a tick for each receiver. | The branch's leaders, or one proxy of each branch below |
| Relay | The other followers, as they fill | Sends a reader all its streams of the branch. | Its readers |
| Head | One for each branch | Keeps the clock for ticks, sums the load, and deals readers out to relays. | The branch's busy nodes |

A proxy that does not answer is skipped. A writer uses none if there is only one leader, or it has 32 KiB a tick for each. Writes through the Kafka frontend
go straight to the leaders, so a node that takes them has a link to each.

Readers of the same streams share a relay, 8 for each of its cores and at most 32, and then spread evenly over the
others. The first readers of streams that one leader merges read there directly.

Readers that name their zone get a relay in it, which takes twice as many. A change then crosses into a zone once for each of those relays:
for sixty teams in three zones, on nodes of two cores, twice in all.

Every node joins through the founders. In a new cluster's first half minute, a founder therefore has two or three links for each
node: 496 were seen with 240.

## Measured on machines

### Machines

| What | Used |
| --- | --- |
| Servers | Virtual machines with one AMD EPYC core and 4 GiB, in three zones. An `fsync` takes under a millisecond. |
| Clients | Two-core virtual machines: one for each twelve servers, or 30 for 60 teams. |
| Network | Tunnels that use each machine's own core, with an MTU of 60,000 bytes. In a set of over 256 machines, the first packets to a new peer can take seconds. |
| Nodes | Default settings, without TLS. |

The machines came on two days, and differ by a factor of two: the same run on 48 servers took 34 µs of CPU for each write on one
day and 16 µs on the other. So **compare only within one kind**:

| Kind | Round trip | Error of a wait | Code |
| --- | --- | --- | --- |
| Fast | 1 ms or more | 2 ms | From before release 0.4.0 |
| Slow | 2 ms or more | 3 to 5 ms | From before release 0.4.0, and slightly different at each size |

These runs had three levels of proxies above 96 nodes, where there are now two. The present routing has only been [simulated](#simulated) at those sizes.

Each client machine runs one generator; see [Benchmarks](../docs/benchmarks.md#several-generators):

```
experiments/many-machines/workload.py 240 > w240.json
BRAID_JAVA_OPTS='-Xms3g -Xmn1500m' braid bench w240.json --server db0:7400,db1:7400,db2:7400 \
    --generators 20 --generator 3 --meet-at load0:7300 --set warmup_s=20 --set measure_s=30
```

### Four teams, 3,125 writes a second for each server

Each column is one run of 20 to 30 measured seconds. For each server there are 1,100 partitions, and for each three servers four writers.

| Measured | 48, fast | 240, fast | 48, slow | 240, slow | 912, slow |
| --- | --- | --- | --- | --- | --- |
| Writes a second | 149,942 | 750,178 | 149,950 | about 750,000 | 2,850,174 |
| Partitions | 52,800 | 264,000 | 52,800 | 264,000 | 1,003,200 |
| Streams | 26 | 132 | 26 | 132 | 500 |
| Wait p50, ms | 20 | 37 | 29 | 43 | 47 |
| p99 | 33 | 51 | 47 | 73 | 79 |
| p99.9 | 38 | 65 | 60 | 87 | 108 |
| Longest | 68 | 115 | 103 | 130 | 434 |
| Server cores, without the tunnels | 2.4 | 13.5 | 5.1 | 31 | 130.4 |
| Server CPU for each write, µs | 16.1 | 18.0 | 34.2 | 41.5 | 45.7 |
| Most links from one node to others | 37 | 56 | 23 | 50 | 43 |
| Largest node's memory, MB | 340 | 342 | 337 | | 360 |

Above 96 nodes, writes make more stops and [reach the leaders once a tick](timetable.md).
When the whole load starts at once, the longest wait was 0.4 s on 48 fast servers, 0.8 s on 240, and **6 to 9 s on 912**.

### Sixty teams

Tidewell on 48 servers.

| Servers | Wait p50, ms | p99 | p99.9 | Longest | Server cores |
| --- | --- | --- | --- | --- | --- |
| Fast, one core | 21 | 32 | 37 | 172 | 3.1 |
| Fast, two cores | 19 | 31 | 35 | 75 | 2.8 |
| Slow, two cores | 29 | 45 | 54 | 95 | 7.1 |
| Slow, one core | | **62** | | | |

### Faults

The longest wait of any delivery, at the full rate, in single runs.

| Measured | 48, fast, 60 teams | 48, fast | 240, fast | 912, slow |
| --- | --- | --- | --- | --- |
| A replica set's leader destroyed | 0.9 s | 1.0 s | 1.0 s | 1.2 s |
| Then its zone cut off | 1.2 s | 1.5 s | 2.2 s | **15.7 s** |
| Two of the catalog's three nodes cut off, one of them a replica set's leader | not run | not run | 1.8 s | 1.5 s |

The cuts lasted about 10 s, but on 912 servers 44 s or more. The first column had two-core servers.
[The journal](audit.md#the-runs-of-030) has the audit of 0.3.0 on machines, with power cuts, pauses and lost disks. No later release has been audited so.

## Simulated

These are counts and simulated times from the real node and client code, with three zones and a round trip of 2 ms. Computing
takes no time in a simulation, so they say nothing of CPU or of waits under load. Each column is one run of
[`experiments/many-machines/probe`](../experiments/many-machines/README.md), with the four teams' load and values of a few bytes.

| Simulated | 48 nodes | 240 | 1,008 |
| --- | --- | --- | --- |
| Writes a second | 151,000 | 751,000 | 3,153,000 |
| Tick, ms | 15.5 | 20 | 20 |
| Messages a second to and from a node: mean, most | 1,036, 5,974 | 1,086, 3,935 | 1,222, 5,966 |
| Links to other nodes: mean, most | 11.7, 49 | 13.5, 84 | 14.0, 91 |
| Bytes on the network for each write | 297 | 366 | 363 |
| Memory for each node, with its simulated disk and its share of the clients | 9.2 MB | 8.9 MB | 12.0 MB |
| Longest wait with a replica set's leader cut off | 0.25 s | 0.33 s | 0.39 s |
| With a zone cut off | 0.44 s | 0.49 s | 0.39 s |
| With a replica set's leader and two of the catalog's three nodes cut off | 0.31 s | 0.45 s | 0.37 s |

The messages leave out the opening of producer sessions, which each writer does once for each shard. The cuts last 5 s, at a twentieth of
the rate.

## Sizing

The rules are extrapolated from runs whose values average about 200 bytes and compress well.

| What | Rule | 150,000 writes a second on 48 nodes |
| --- | --- | --- |
| Disk for a day | 325 bytes for each write, for all three copies, × 86,400 ÷ nodes. Leave a third of the disk free. | 88 GB a node, on a disk of 135 GB |
| The same, if values do not compress | Bytes written a second × 3 × 86,400 ÷ nodes | 162 GB a node, and the keys |
| Cores | With four teams, 1.6 to 4.6 for each 100,000 writes a second, by the machines' speed and the cluster's size. Sixty teams take a third more. The network's own work is extra. | 2.4 to 5.1, or 3.1 to 7.1 with 60 teams |
| Cores of a node | A third of the nodes lead, and any may have to. One core holds four teams. For 60 teams, take two. | |
| Writes of one replica set | One shard takes about 1,800,000 a second on nodes of ten cores. From 500,000 a set splits into up to 12 shards. Plan for leaders at 1.7 times the mean CPU. | |
| First nodes | Groups spread over the [founding shards](../docs/nodes.md#shards) only, and three first nodes give idempotent Kafka producers four intakes. For a large Kafka load, found the cluster at its size. | |
| Network to readers | 115 bytes for each change and team, sent by the relays | With 60 teams, 1,035 MB/s in all. The busiest relay sent 45 MB/s with one core, and 71 with two. |
| Network of a node, with four teams | On 912 servers a node sent 5.8 MB/s on average, and at most 18. | |
| Memory | The largest node had 340 to 360 MB on machines of 4 GiB, and 490 MB on those of 8. More memory caches history. | |

[Operations](../docs/operations.md#size) has the rules for shards and clocks.
