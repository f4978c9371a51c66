# The figures of 0.7.1

Two series ran against release 0.7.0 (`4a93f279`), three runs each in turn, each series on a fresh machine of 32 AMD EPYC cores. No run was left out, and every delivery was right.
Tidewell and Kafka ran on `551bfd31a`. The faults, catching up and the idle cluster ran on `ab4e0fc72`, which also sends a client back to its first choice of proxy after 3 s, and changes what a purge awaits.

## What is slower than 0.7.0

| What | Now | 0.7.0 | Remark |
| --- | --- | --- | --- |
| Server cores on 48 nodes | 12.6, 12.2, 11.3 | 10.9, 10.6, 10.7 | The ranges do not overlap. |
| Client cores on 48 nodes | 5.4, 5.4, 5.1 | 4.7, 4.5, 4.5 | Nor do these. |
| The longest wait on 48 nodes, ms | 102, 93, 76 | 129, 61, 62 | The 129 had a busy host. Not traced. |
| The last stage in the slowest 1% on 48 nodes, ms | 6.3, 13.8, 9.8 | 10.3, 2.5, 2.3 | The same |
| The way to the relay on 48 nodes, mean in ms | 1.5 to 1.6 | 0.9 to 1.0 | The next stage is 2 ms shorter. |
| The first stage in the slowest 1% on 3 nodes, ms | 6.8, 6.8, 8.7 | 4.7, 5.0, 6.9 | Its mean is level. |
| Server cores on 3 nodes | 4.8, 5.2, 5.8 | 5.2, 5.0, 5.0 | The ranges overlap, here and below. |
| The warm-up's p99 on 3 nodes, ms | 360, 258, 301 | 250, 268, 293 | |
| A killed leader's return, ms | 220, 274, 362 | 119, 221, 285 | |
| The live p99 beside one cursor that catches up, ms | 17.0, 16.5, 14.4 | 15.6, 13.6, 13.1 | |

## Tidewell

```
./braid bench workloads/tidewell-3-nodes.json --set warmup_s=18 --set measure_s=10
./braid bench workloads/tidewell.json --set warmup_s=14 --set measure_s=10
JAVA_HOME=JDK25 bench/kafka/run workloads/tidewell-3-nodes.json --set warmup_s=25 --set measure_s=10 --set streams=4 \
    --kafka producer.batch.size=262144 --kafka producer.linger.ms=5 --kafka consumer.fetch.max.wait.ms=10
```

Waits are in ms. Kafka ran without fsync, right after each run of the new code.

| Run | p50 | p99 | Longest | The warm-up's p99 | Acknowledged, p99 | Cores: servers | Clients | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 nodes, 0.7.0 | 9.9 | 18.6 | 38 | 250 | 19.6 | 5.20 | 5.80 | 0.02 |
| | 8.6 | 16.9 | 36 | 268 | 17.5 | 5.00 | 5.57 | 0.01 |
| | 9.0 | 17.4 | 57 | 293 | 18.0 | 5.01 | 5.65 | 0.01 |
| 3 nodes, now | 9.2 | 15.6 | 28 | 360 | 18.4 | 4.81 | 5.59 | 0.02 |
| | 8.3 | 15.5 | 33 | 258 | 17.8 | 5.15 | 5.95 | 0.02 |
| | 7.6 | 15.3 | 31 | 301 | 17.0 | 5.80 | 6.36 | 0.01 |
| 48 nodes, 0.7.0 | 21.4 | 45.1 | 129 | 1,303 | 49.2 | 10.94 | 4.72 | **0.53** |
| | 18.0 | 30.2 | 61 | 717 | 36.4 | 10.64 | 4.51 | 0.02 |
| | 19.1 | 32.4 | 62 | 1,212 | 37.9 | 10.71 | 4.54 | 0.01 |
| 48 nodes, now | 14.5 | 29.4 | 102 | 967 | 34.3 | 12.63 | 5.44 | 0.06 |
| | 14.8 | 29.8 | 93 | 786 | 34.3 | 12.15 | 5.40 | 0.15 |
| | 15.0 | 28.0 | 76 | 831 | 33.8 | 11.26 | 5.13 | 0.01 |
| Kafka | 14.3 | 30.1 | 58 | 1,294 | 21.8 | 11.69 | 12.39 | 0.15 |
| | 16.9 | 51.2 | 79 | 483 | 43.3 | 11.19 | 12.54 | **0.81** |
| | 14.9 | 42.2 | 73 | 594 | 34.6 | 11.73 | 12.72 | **0.27** |

The median run's p99 is 0.89 of 0.7.0's on three nodes, and 0.91 on 48. There the gain is small: at its own release 0.7.0 had 29.4 to 31.0, on another machine.
Kafka's p99 rose with what the host withheld, so its first run is the one to compare with. Braid's p99 is 0.51 of that.

### Stages

Each cell is the mean in ms, and then the mean in the slowest 1%, averaged over the three runs. For 0.7.0 on 48 nodes it is over the two quiet ones.

| Until | 3 nodes, 0.7.0 | 3 nodes, now | 48 nodes, 0.7.0 | 48 nodes, now |
| --- | --- | --- | --- | --- |
| The proxy, with the tick | 3.75 / 5.5 | 3.68 / 7.5 | 9.15 / 16.4 | 7.66 / 13.8 |
| The leader | 0.69 / 1.3 | 0.62 / 1.5 | 1.31 / 1.8 | 1.03 / 2.4 |
| Gathered | 0.18 / 0.4 | 0.16 / 0.4 | 0.30 / 1.1 | 0.25 / 0.8 |
| Encoded | 0.15 / 0.4 | 0.12 / 0.1 | 0.25 / 0.2 | 0.20 / 0.4 |
| Committed and applied | 2.09 / 4.2 | 2.13 / 3.2 | 3.30 / 5.2 | 3.24 / 5.8 |
| Merged | 0.32 / 0.7 | 0.43 / 0.7 | 0.39 / 0.9 | 0.32 / 0.5 |
| The relay | 0.52 / 1.8 | 0.23 / 0.4 | 0.90 / 1.3 | 1.53 / 3.5 |
| Sent | 0.65 / 1.6 | 0.14 / 0.2 | 2.09 / 4.3 | 0.12 / 0.2 |
| The worker | 1.14 / 3.3 | 0.97 / 2.1 | 1.20 / 2.4 | 1.03 / 10.0 |
| **All** | 9.5 / 19.2 | 8.5 / 16.0 | 18.9 / 33.7 | 15.4 / 37.4 |
| **p99, the median run** | 17.4 | **15.5** | 32.4 | **29.4** |
| **[The limit's](where-the-time-goes.md) p99** | 5.4 | 5.4 | 10 | 10 |
| Times the limit | 3.2 | **2.9** | 3.2 | **2.9** |

So the aim of twice the limit is missed at both sizes. The way to the proxy, with the tick, is about half of the mean and the largest part of the slowest. The commit is next in the mean.
On 48 nodes the slowest 1% lose 10 ms in the last stage, which ends in the benchmark's process. In all three runs the first measured second was the worst, with a p99 of 48, 47 and 37 ms, against 22 to 34 in the others. Whether the two are connected was not traced.

These are the stages of every run, in the same order:

```
3 nodes, 0.7.0   3.91/4.74 0.80/1.36 0.20/0.29 0.17/0.16 2.29/4.69 0.37/0.53 0.58/2.51 0.70/2.39 1.25/4.22
3 nodes, 0.7.0   3.55/4.97 0.66/1.20 0.16/0.36 0.14/0.85 1.91/3.31 0.28/0.55 0.46/1.31 0.60/1.30 1.07/3.36
3 nodes, 0.7.0   3.79/6.88 0.60/1.49 0.17/0.42 0.14/0.17 2.07/4.53 0.32/0.99 0.51/1.54 0.66/1.10 1.11/2.35
3 nodes, now     4.11/6.84 0.66/1.16 0.15/0.18 0.13/0.15 2.19/2.79 0.46/0.63 0.24/0.41 0.14/0.25 1.15/2.11
3 nodes, now     3.52/6.79 0.59/1.32 0.14/0.24 0.12/0.16 2.18/3.45 0.42/0.66 0.23/0.38 0.14/0.26 0.95/2.26
3 nodes, now     3.42/8.72 0.60/1.89 0.18/0.72 0.10/0.13 2.02/3.46 0.41/0.67 0.23/0.33 0.14/0.16 0.81/1.89
48 nodes, 0.7.0  10.61/17.54 1.49/3.36 0.35/0.85 0.29/0.28 3.69/8.52 0.43/1.58 1.04/2.46 2.37/5.19 1.41/10.30
48 nodes, 0.7.0  9.05/16.58 1.32/1.67 0.32/1.03 0.24/0.20 3.27/5.99 0.38/1.00 0.89/1.39 2.06/4.69 1.16/2.53
48 nodes, 0.7.0  9.25/16.24 1.29/1.86 0.29/1.25 0.26/0.28 3.33/4.45 0.39/0.90 0.91/1.18 2.12/3.98 1.24/2.26
48 nodes, now    7.66/15.43 1.06/2.65 0.25/1.21 0.20/0.66 3.19/5.41 0.32/0.83 1.56/3.29 0.11/0.17 0.94/6.32
48 nodes, now    7.64/11.98 0.96/2.62 0.23/0.37 0.19/0.20 3.28/7.53 0.32/0.36 1.54/4.83 0.13/0.35 1.09/13.79
48 nodes, now    7.69/13.86 1.07/1.89 0.27/0.81 0.20/0.19 3.24/4.52 0.33/0.45 1.50/2.46 0.12/0.21 1.05/9.78
```

## Faults

`experiments/fault-waits/run.py peak-worst 2`, with at most 0.04 cores withheld. A fault's figure is the longest wait from the second before it, since writes that were due just before it wait too. A return's figure covers the seconds from it until the second before the next fault.

| Longest wait, ms | Now | 0.7.0 |
| --- | --- | --- |
| A leader is paused | 541, 586, 496 | 672, 692, 672 |
| A leader is killed | 291, 332, 248 | 272, 422, 309 |
| It returns | 220, 274, 362 | 119, 221, 285 |
| A zone is cut off | 545, 623, 672 | 705, 700, 651 |
| It returns | 205, 189, 218 | 189, 477, 194 |
| A leader has 100 Mbit/s | 479, 485, 610 | 635, 717, 700 |
| The whole run's p50 | 27.0, 27.8, 28.0 | 30.0, 34.3, 32.3 |
| The whole run's p99 | 268, 289, 293 | 352, 377, 365 |
| Server cores | 7.7, 7.7, 7.7 | 8.3, 8.2, 7.9 |

For the narrow link, [an earlier series](failures-at-peak.md) gave the old code 414 to 561 ms, so machines or runs differ by as much as the two releases do here.

## Catching up

`workloads/catching-up/run BRAID_JAR changes=2400000 ways=whole,streams`

| | Now | 0.7.0 |
| --- | --- | --- |
| One cursor, s | 1.67, 1.41, 1.98 | 1.83, 2.06, 1.98 |
| The live p99 beside it, ms | 17.0, 16.5, 14.4 | 15.6, 13.6, 13.1 |
| The live p99 before it | 7.5, 7.9, 9.1 | 8.3, 9.5, 7.9 |
| By streams, s | 1.38, 1.46, 1.45 | 1.87, 1.85, 1.64 |
| The live p99 beside it, ms | 32.1, 45.8, 36.1 | 42.8, 28.1, 48.5 |
| The live p99 before it | 8.9, 8.6, 7.6 | 8.9, 7.6, 7.3 |

## Idle

`./braid bench workloads/idle.json --set warmup_s=10 --set measure_s=10` measures only about 100 writes, soon after the nodes' start.

| | Now | 0.7.0 |
| --- | --- | --- |
| p50, ms | 9.2, 8.1, 8.4 | 9.3, 9.5, 9.2 |
| p99, ms | 21.5, 27.1, 26.6 | 30.1, 28.4, 29.4 |
| Server cores | 1.65, 1.58, 1.58 | 1.63, 1.62, 1.51 |

## Not measured

There was no time for a tenth of Tidewell's rate, HTTP workers, default Kafka clients, Kafka with fsync, snapshots, a rolling upgrade, or a machine that lacks a quarter of its cores.
The manual's figures for [PostgreSQL](speed-of-a-source.md) and for [sixty Kafka teams](speed-on-separate-servers.md) are from builds before the new tick.
