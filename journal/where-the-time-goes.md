# Where the time goes

## The question for separate machines

On 48 separate servers Tidewell's p99 was 45 to 55 ms, and no setting or port that helped on one machine shortened it. One machine cannot show why:
it has no network between the nodes, one disk, and cores to spare for every collector and compiler. So, on 48 servers of two cores with all 60 teams on client machines:

1. What is the least wait that those machines allow, with bare threads that pass a message on and sync it?
2. Which stages and which nodes hold up the slowest 1%, and is it the collector, the compiler, the disk, the network or the host?
3. At what load does the cluster fall behind, and what gives way first?

## The first table

This is Tidewell with all 60 teams and default settings, after [one message for a worker](one-frame.md) and before any change to the tick. Each column is one run, and every delivery was right.

| | 48 separate servers (`937a04a1`) | 48 nodes, one machine (`0fc74ebc`) | 3 nodes, one machine (`0fc74ebc`) |
| --- | --- | --- | --- |
| Machines | 2 cores each, and 16 clients of 4 | 32 cores | 32 cores |
| Warm-up + measured, s | 30 + 120, the full job | 22 + 20 | 22 + 20 |
| Cores that the hosts withheld | **16.4 of 160** | **2.4** | 0.01 |
| Tick, ms | 20 | 20 | 14 |
| **Wait p50 / p99, ms** | **31.7 / 88** | **27.3 / 281** (73 in the median second) | **17.3 / 28.2** (another run: 16.2 / 29.7) |
| **The limit** | **4.4 / 18** | p99 10 | p99 5.4 |
| Server cores, client cores | 13.4, 8.7 | 9.7, 4.6 | 2.9, 4.0 |

The hosts were busy that day, and the first two columns show it. Release 0.6.1 had 34.6 / 87 on the same servers a few minutes later, and has a p99 of 37 with 48 nodes on a quiet machine.

### The limit

A write must travel to a server, be synced on two, and travel to a reader: four hops and a sync. [`floor.c`](../experiments/many-machines/floor.c) does only that, with bare threads and 8 KB
every 4 ms for each of 16 replica sets, on the same machines. It has no tick and no fan-out, so no real system will reach it. The ways took turns each half second.

| Bare way, ms | p50 | p90 | p99 | p99 seven minutes later |
| --- | --- | --- | --- | --- |
| One sync | 0.54 | 1.1 | 7.9 | 13.8 |
| One round trip | 2.15 | 5.1 | 13.0 | 92 |
| **Client, leader, the quicker of two followers, client** | **4.4** | **8.5** | **18.0** | 53 |
| The same with one follower | 5.0 | 11.8 | 29.3 | 56 |
| With a proxy and a relay, two followers | 6.6 | 12.4 | 25.3 | 78 |
| With those and one follower, which is Braid's way | 7.6 | 16.3 | 33.2 | 104 |

So a hop costs 1.1 ms of the median and about 3 of the p99, and **the limit itself moved threefold within minutes**. A p99 of 20 ms was out of reach on these machines that day.
A first version of the program synced once for each message, fell behind on slow disks, and gave a p99 of 300 ms with one follower. Those figures were dropped.

The limits on one machine are those of an earlier working model with Tidewell's data, connections and real syncs, at ticks of 5 and 2 ms. They were not measured again.

### The stages

In milliseconds, from the [trace](stage-trace.md) of about 100,000 deliveries. "Slowest" is a stage's mean in the slowest 1% of them.

| Until | Separate: p50 / p99 / slowest | Each machine's p50: median / 90% / last machine | Each machine's p99: the same | 48 on one: p50 / p99 / slowest | 3 on one |
| --- | --- | --- | --- | --- | --- |
| The proxy, with the tick | 15.4 / 37 / 21 | 15.3 / 16.0 / 16.0 | 38 / 40 / 40 | 14.5 / 76 / 77 | 8.2 / 15.7 / 15.1 |
| The leader | 2.3 / 10 / 3.6 | 2.3 / 2.9 / 3.3 | 8 / 15 / 16 | 1.6 / 24 / 16 | 0.7 / 3.0 / 1.4 |
| Gathered | 0.3 / 3.9 / 0.8 | 0.3 / 0.4 / 0.4 | 3.8 / 4.9 / 5.1 | 0.3 / 4.3 / 1.6 | 0.3 / 0.8 / 0.6 |
| Encoded | 0.1 / 0.7 / 0.3 | 0.1 / 0.2 / 0.2 | 0.4 / 1.4 / 4.8 | 0.3 / 1.8 / 0.8 | 0.3 / 0.6 / 0.3 |
| Committed and applied | 4.4 / 18 / 8.0 | 4.4 / 6.3 / 8.2 | 17 / 26 / 27 | 3.5 / 36 / 21 | 2.8 / 7.4 / 4.8 |
| Merged | 0.3 / 10 / 2.9 | 0.2 / 0.4 / 0.4 | 10 / 13 / 16 | 0.4 / 14 / 4.9 | 0.5 / 2.3 / 0.8 |
| The relay | 3.0 / 22 / 18 | 2.7 / 6.5 / 8.9 | 15 / 30 / 40 | 0.9 / 21 / 31 | 0.4 / 4.2 / 1.3 |
| Sent | 0.05 / 2.0 / 2.4 | 0.04 / 0.2 / 0.2 | 1.1 / 6.4 / 18 | 1.6 / 9.0 / 3.0 | 0.4 / 4.2 / 1.6 |
| The worker | 1.9 / 44 / **65** | 1.8 / 3.6 / 7.6 | 24 / 84 / **156** | 1.7 / 140 / **193** | 2.4 / 7.0 / 4.5 |
| **All** | 31.9 / 90 / 121 | | | 26.8 / 257 / 348 | 17.4 / 28.3 / 30.4 |
| Of the slowest, in collectors' pauses | 1.0 | | | 12 | 1.7 |

Between machines, the bound on a clock's error was 8.6 ms for the worst single reading. Half the usual round trip is 1.1 ms.

### Computing, sending, disk and waiting

These are shares of a machine's cores, from the kernel's accounts for each thread ([`usage.py`](../experiments/many-machines/usage.py)), as the median machine / the 90% one. Medians do not add up to 100.

| % | 16 leaders | 16 relays | 4 proxies | 11 other followers | 16 clients | 48 on one | 3 on one |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Computing: the process's own code | 11 / 16 | 8 / 10 | 11 / 14 | 5 / 6 | 9 / 14 | 28 | 16 |
| Its system calls, for sockets and files | 6 / 7 | 8 / 10 | 5 / 7 | 3 / 5 | 4 / 5 | 7 | 3 |
| Sending: all outside the process, mostly the network's tunnels | 18 / 24 | **36 / 40** | 22 / 32 | 7 / 9 | 23 / 26 | 3 | 1 |
| Waiting for the host | 4 / **20** | 9 / **26** | 7 / 8 | 3 / **23** | 7 / **30** | 5 | 0 |
| Idle, waiting for the tick or for another machine | 59 / 68 | 37 / 53 | 59 / 81 | 84 / 89 | 55 / 59 | 55 | 78 |
| Share of the time in which the disk was busy | 18 / 26 | 21 / 33 | 8 / 12 | 10 / 22 | 0 | not measured | not measured |
| Share of the time in which the loop waited for a core, on average | 7 | 17 | 9 | 2 | 13 | not measured | not measured |

The machines mostly wait. The typical delivery spends about 10 ms waiting for the tick, and most of the rest on six hops, of which each takes about twice as long as a bare one.
A leader's loop wakes 1,400 times a second, for 165 µs each. A leader syncs about five times in a tick, because the writers' batches straggle in.

### Why the last were last

**They were on slower machines.** The three clients whose hosts withheld 1.2 of their 4 cores had a p99 of 50, 84 and 156 ms in the last stage. The nine that lost under 0.3 had 10 to 28.
Among leaders, a commit's p99 was 23 and 26 ms for the two that lost 0.4 of 2 cores, and 7 to 24 for the nine that lost under 0.1. Those losses lasted for minutes.

| The stage that held up the slowest 1% | The worker | The relay | The proxy | Merged | Committed | Sent |
| --- | --- | --- | --- | --- | --- | --- |
| Share | 72% | 13% | 6% | 4% | 3% | 2% |

Two clients had 48% of them. The worst server, with 9%, had more work: it relayed 150 MB a second, twice the median. No fault occurred, and the collector explains 1 ms of 121.

On one quiet machine the tick is the tail. Once that is short, the collector is: each of three nodes stops for 8 to 17 ms every two seconds, which is 1.5% of the time in all.

### Settings that were tried there

Single runs of 25 + 20 s. The withheld cores differ so much that only the medians and the stages say anything.

| | p50 / p99 | Commit: p50 / slowest | Server cores | Withheld cores |
| --- | --- | --- | --- | --- |
| A tick of 4 ms | 24.6 / 97 | 6.0 / 21 | 18.9 | 16.5 |
| That, and both followers get each entry at once | 27.3 / 91 | 5.3 / 11 | 19.3 | 21.5 |
| A tick of 4 ms, and only the quick compiler | 31.1 / 150 | 6.2 / 13 | 21.3 | 18.8 |
| Only the quick compiler | 37.4 / 109 | 5.8 / 10 | 17.7 | 18.9 |

I had guessed that the collector, or the optimising compiler on two cores, made the tail. Neither does. The compiler took 0.02 cores a server.

## Until it breaks

The load rose every ten seconds on the same 48 servers. Both runs were ended before their readers had caught up, so **their final counts were not checked**.

| Writes a second, 60 teams | 150,000 | 300,000 | 450,000 | 600,000 | 900,000 | 1,800,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Deliveries a second, millions | 9 | 18 | 27 | 35 | 34 to 41 | 31 |
| p50 / p99 in the step's last second, ms | 35 / 100 | 35 / 83 | 60 / 221 | 170 / 3,000 | 540 / 9,200 | 1,400 / 25,000 |

**The relays give way, at about 35 million deliveries or 4 GB a second.** The fullest then had 3% of their cores idle, sent 250 to 340 MB a second, and spent 0.9 of 2 cores in the network's tunnels.
Clients still had 40% idle. Writes went on at 1.8 million a second, so slow readers did not hold up writers.

| Writes offered a second, 2 teams | 750,000 | 1,500,000 | 3,000,000 | 4,500,000 | 6,000,000 | 10,500,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Saved a second, millions | 0.76 | 1.5 | 3.0 | 4.3 | 4.6 | 3.1 |
| p50 / p99, ms | 44 / 460 | 45 / 5,300 | 1,300 / 8,500 | 2,700 / 15,000 | 4,700 / 21,000 | 22,000 / 45,000 |

**Writes stop rising at 4 to 5 million a second, where the leaders' cores are full:** 1.1 for Braid, 0.5 for the tunnels and 0.3 withheld. Followers still had up to 70% idle.
Some readers fell behind from 1.5 million, while one client lost 2.8 of its 4 cores to its host. That run left no trace, so this cause is a guess.
Nodes were marked as slow 16 times during it. Release 0.5.0 had carried 5.4 million on quieter hosts.

## What follows

| Because | Do |
| --- | --- |
| The machines mostly wait | Shorten the tick, and leave out the proxy and the relay while there are cores for it |
| The tail is some machines that stay slow | Let the quicker follower commit, and move roles off servers whose hosts withhold their cores |
| Relays are the first to fill | Use more of them, and keep pages small |
| On one machine the collector comes next | Let less survive a collection |

## The second table

This is `035f561c`, with the [measured tick](measured-tick.md), readers that go straight to their mergers while they are few, and more relays, in turn with release 0.6.1.
It ran on a new set of 48 servers and 16 clients, with default settings, 25 s of warm-up and 20 s measured. Every delivery of all twelve runs was right.
`8ba5a928` and what followed it came later, and were not run on separate servers. Waits are good to 4 to 7 ms at the worst moment.

| | p50 of each run, ms | p99 of each run, ms | p99.9 | Server cores | Withheld cores of 160 | p99 of the warm-up |
| --- | --- | --- | --- | --- | --- | --- |
| 60 teams, 0.6.1 | 32.1, 33.5, 33.8 | 87, 81, 95 | 369, 152, 260 | 9.5 to 11.2 | 10, 12, 15 | 377, 157, 195 |
| **60 teams, now** | **20.1, 21.4, 18.6** | **56, 53, 79** | 98, 102, 279 | 17.3 to 17.5 | 12, 15, 15 | 297, 303, 430 |
| Six teams, 0.6.1 | 30.8, 30.0, 32.8 | 57, 60, 63 | 99, 97, 108 | 8.6 to 9.3 | 8, 9, 9 | 139, 179, 134 |
| **Six teams, now** | **16.6, 18.2, 13.7** | **59, 52, 37** | 122, 84, 80 | 13.8 to 14.7 | 17, 24, 12 | 295, 212, 195 |
| **The limit:** four bare hops and a sync, before, between and after | 4.2, 5.0, 4.6 | 24, 35, 29 | 47, 107, 98 | | | |
| Six bare hops with one follower | 6.6, 7.4, 7.6 | 39, 44, 36 | 79, 96, 62 | | | |

- **With 60 teams, the median run's p50 is 0.60 of 0.6.1's, and its p99 0.65.** With six teams they are 0.54 and 0.88, and the p99s' ranges overlap.
- **The target of 20 ms, with a median of 10, is missed.** The p99 is 1.8 to 1.9 times the limit, which was itself above that target. The median is 3.6 to 4.4 times the limit.
- **It costs 1.6 to 1.7 times the server cores.** The hosts also withheld more from the new build, with six teams twice as much. Probably each wake-up is another chance to wait for the host.
- **The first 25 s from cold are worse:** their p99 was higher in five of six pairs.

The tick was 3.5 to 6.5 ms at the runs' ends, and at most 10. The stages are those of the first run with 60 teams, which had the median p99, and of the second with six.

| Until | 60 teams: p50 / p99 / slowest | Each machine's p50: median / 90% / last machine | Each machine's p99: the same | Share of the slowest that it held up | Six teams: p50 / p99 / slowest |
| --- | --- | --- | --- | --- | --- |
| The proxy, with the tick | 6.7 / 24 / 16 | 6.5 / 7.2 / 7.2 | 22 / 31 / 31 | 18% | 6.5 / 24 / 19 |
| The leader | 2.0 / 6.2 / 2.5 | 2.0 / 2.3 / 3.2 | 5.6 / 7.6 / 8.3 | 0 | 1.9 / 7.4 / 6.5 |
| Gathered | 0.4 / 3.2 / 0.7 | 0.4 / 0.5 / 0.5 | 3.2 / 3.4 / 3.4 | 0 | 0.3 / 3.0 / 2.3 |
| Encoded | 0.1 / 0.5 / 0.1 | 0.1 / 0.1 / 0.1 | 0.5 / 0.6 / 1.0 | 0 | 0.1 / 0.7 / 1.4 |
| Committed and applied | 3.5 / 13 / 5.5 | 3.4 / 5.3 / 6.8 | 11 / 15 / 16 | 3% | 3.9 / 20 / 23 |
| Merged | 0.2 / 8.2 / 1.5 | 0.2 / 0.3 / 0.5 | 7.3 / 11 / 12 | 1% | 0.2 / 8.6 / 4.1 |
| The relay | 1.8 / 13 / 10 | 1.7 / 3.5 / 4.0 | 8.5 / 20 / 24 | 14% | 0.03 / 1.2 / 0.8 |
| Sent | 1.5 / 4.7 / 2.3 | 1.7 / 1.9 / 2.0 | 4.2 / 6.2 / 7.6 | 0 | 0.01 / 0.2 / 0.1 |
| The worker | 0.8 / 24 / **33** | 0.7 / 1.9 / 5.9 | 10 / 42 / **55** | **64%** | 2.3 / 22 / 13 |
| **All** | 20.1 / 56 / 71 | | | | 18.1 / 55 / 71 |
| Of the slowest, in collectors' pauses | 1.7 | | | | 1.4 |

| % of a machine's cores with 60 teams, median / 90% machine | 16 leaders | 22 relays | 6 that relay and proxy | 16 clients |
| --- | --- | --- | --- | --- |
| Computing | 13 / 15 | 8 / 10 | 12 / 13 | 10 / 12 |
| System calls | 7 / 7 | 7 / 8 | 7 / 8 | 3 / 5 |
| Sending, outside the process | 25 / 26 | 24 / 30 | 29 / 35 | 17 / 19 |
| Waiting for the host | 5 / 16 | 4 / 19 | 10 / 26 | 4 / 27 |
| Idle | 49 / 56 | 53 / 61 | 39 / 54 | 63 / 69 |
| Share of the time in which the disk was busy | 21 / 26 | 16 / 24 | 11 / 15 | 0 |

The last were again on slower machines. One client had 34% of the slowest in this run, and 61% in the run with a p99 of 79. The worst client lost 1.9 of its 4 cores in both.

### Changes timed on separate servers

These ran on another set of machines, at a tick of 16 to 20 ms. The hosts' noise hides the p99s, so the gains are read from the stages.

| Change | Runs | Gain |
| --- | --- | --- |
| Six teams read from their mergers | Two, against four without | The relay's stage, 1.2 to 1.7 ms of the median |
| Writers send straight to the leaders. This is not in the product. | Two, against two | 1.8 to 1.9 ms of the median, on no more cores. The commit rose by 0.5 to 0.7 ms. It was not timed at a short tick. |
| A fixed tick of 8 ms | One, against two | 6 to 8 ms of the median, for 3.3 more cores |
| Relays of eight readers, not sixteen | One, against one | The last stage's p99 fell from 26 to 11 ms, but the hosts withheld half as much in that run. |
| [Both followers; moving roles off slow hosts](slow-hosts.md) | Eleven; two pairs | None in the p99 |

### What stands in the way

- **Of the p99: the hosts.** Bare threads have 24 to 35 ms on these machines, and 30 to 86% of the slowest were held up on the way to a worker. Servers that are not shared would show what Braid itself leaves.
- **Of the median: hops and the tick.** The first stage takes 5 to 7 ms, the hop to the leader 2, and the commit 3 to 4, against 2.7 for a bare round trip and sync. Direct writes are the next 2 ms.
  One slow leader still lengthens the tick for all, through the time of its commits.
- **On one quiet machine: the collector,** which was not changed.

## The third table

This is `a796e95a` on one machine of 32 cores, after [the work on the tail](the-tail.md), in turn with release 0.6.1. Runs had 14 s of warm-up on three nodes and 11 s on 48, and 7 s measured. Every delivery was right.
Each cell is p50 / p99 in ms, server cores, and in brackets the cores that the host withheld. The row with 96 shards has today's reserve, through a switch. Nothing was run on separate servers.

| Tidewell | First | Second | Third | The limit's p99 |
| --- | --- | --- | --- | --- |
| 3 nodes, 0.6.1 | 44 / 123, 4.8 (8.3) | 18.7 / 32.6, 3.3 (0) | 16.1 / 26.8, 3.3 (0) | 5.4 |
| 3 nodes, twelve shards | 205 / 483, 4.5 (17) | 35 / 105, 5.6 (9.6) | **11.0 / 20.7**, 4.6 (0) | |
| 3 nodes, one log (`cluster.moves`) | 1,073 / 8,716, 3.9 (20) | 23 / 48, 6.1 (9.4) | **6.8 / 13.5**, 5.8 (0) | |
| 48 nodes, 0.6.1 | 8,913 / 15,794, 10.9 (18) | 30 / 174, 10.9 (2.9) | 23.4 / 36.9, 7.3 (0) | 10 |
| 48 nodes, 96 shards | 8,192 / 16,908, 10.8 (18) | 17.5 / 30.7, 10.7 (0) | **17.9 / 31.0**, 10.9 (0.1) | |
| 48 nodes, 16 logs (`cluster.moves`) | 7,569 / 12,845, 10.2 (16) | 15.4 / 31.9, 12.2 (0) | **13.9 / 53.2**, 12.0 (0) | |

Only the third round was quiet throughout. There the p99 is 0.77 and 0.50 of 0.6.1's on three nodes, and 0.84 and **1.44** on 48. In that last run the median second had 28.7 ms, and one stall of 155 ms was not traced.
The limits are those of the first table. So one log on three nodes waits 2.5 times the limit, and 48 nodes three times.

The stages are from quiet runs of the two series before, since the benchmark did not yet follow shards that had moved. Each cell is the mean in ms, and then the mean in the slowest 1%.

| Until | 3 nodes, twelve shards (`2029cf06`) | 3 nodes, one log (`87019641`) | 48 nodes, 16 logs (`2029cf06`) |
| --- | --- | --- | --- |
| Tick, ms | 4 | 2.5 | 8 |
| The proxy, with the tick | 4.8 / 8.4 | 2.8 / 9.4 | 6.0 / 13.2 |
| The leader | 0.6 / 1.4 | 0.3 / 0.4 | 0.7 / 1.6 |
| Gathered and encoded | 0.4 / 0.7 | 0.3 / 0.6 | 0.3 / 0.4 |
| Committed and applied | 2.2 / 3.6 | 2.2 / 2.9 | 2.7 / 6.2 |
| Merged | 0.4 / 0.6 | 0.4 / 0.9 | 0.3 / 0.4 |
| The relay, and sent | 1.0 / 2.3 | 0.4 / 3.1 | 2.2 / 3.5 |
| The worker | 1.2 / 3.4 | 1.2 / 4.7 | 0.7 / 2.1 |
| **Wait p50 / p99** | **10.3 / 17.7** | **6.9 / 14.6** | **12.5 / 25.5** |
| Of the slowest, in collectors' pauses | 1.4 | 1.1 | 0.1 |

| Cores' worth running / waiting for a core | Twelve shards | One log | 48 nodes |
| --- | --- | --- | --- |
| Loops | 1.6 / 0.1 | 1.6 / 0.0 | 9.2 / 3.8 |
| Socket threads | 2.0 / 1.0 | 2.6 / 0.8 | |
| Journal | 0.2 / 0.3 | 0.4 / 0.4 | 1.5 / 1.8 |
| History | 0.7 / 0.3 | 0.9 / 0.2 | 0.9 / 0.6 |
| The benchmark's writers | 0.9 / 0.3 | 0.9 / 0.4 | 0.6 / 0.3 |
| The benchmark's readers | 4.1 / 0.6 | 5.7 / 0.2 | 3.7 / 0.7 |

### What stands in the way now

- **8 ms on three nodes.** The median alone is 6.8. A change wakes about a dozen threads in turn, and polling in place of sleeping gains 1.3 ms for three cores. All three loops are 55% busy with flat profiles, so the tick cannot fall further.
  The slowest 1% lose most in the first and last stages, which run in the benchmark's process.
- **15 ms on 48.** A round of 16 replica sets costs about 100 ms of CPU at a tick of 8 ms, so half the machine allows a tick of 8 to 10 ms. Two logs with the optimising compiler had 8.2 / 20.7 ms on 6.3 cores, in one run.
- **The host,** in a third of all runs. With 9 cores withheld, the median is three times as long.

## The fourth table

This is `53ab0899` with default settings on separate servers of two cores, in the runs of [that entry](at-scale.md). Every delivery was right. The pool gave at most 500 machines, so **384 servers stand for the full size of 900 or more**.

| | 48 servers, six teams, the median run of three | 384 servers, four teams |
| --- | --- | --- |
| Writes a second; partitions | 150,000; 40,000 | 3,000,000; 1,000,000 |
| Warm-up + measured, s | 20 + 15 | 45 + 25 |
| **Wait p50 / p99, ms** | **34 / 97** | **68 / 872** |
| **The limit:** four bare hops and a sync, on the 48 | **7.8 / 59** | The same |
| Times the limit | 4.4 / 1.6 | 8.7 / 15 |
| Server cores in use; withheld cores, with the clients' | 11; 15 of 136 | 136; 108 of 928 |

Each stage is given in ms as p50 / p99 / mean in the slowest 1%, and then as the p99 of the median, the 90% and the last machine.

| Until | 48: all | By machine | Share of the slowest | 384: all | By machine | Share of the slowest |
| --- | --- | --- | --- | --- | --- | --- |
| The last proxy, with the ticks | 17.3 / 47 / 44 | 47 / 49 / 49 | 27% | 42.7 / 402 / 637 | 312 / 753 / 4,460 | 31% |
| The leader | 4.2 / 17 / 10 | 11 / 19 / 26 | 0 | 5.9 / 24 / 21 | 21 / 30 / 166 | 0 |
| Gathered | 0.3 / 11 / 2.8 | 11 / 13 / 27 | 2% | 1.8 / 14 / 15 | 13 / 15 / 192 | 0 |
| Encoded | 0.2 / 1.5 / 1.4 | 0.6 / 5.2 / 6.3 | 1% | 0.5 / 14 / 51 | 2.7 / 18 / 274 | 0 |
| Committed and applied | 5.2 / 27 / 25 | 13 / 49 / 56 | 24% | 6.5 / 57 / 380 | 16 / 68 / 2,396 | 10% |
| Merged | 0.2 / 17 / 20 | 13 / 41 / 46 | 22% | 1.6 / 71 / **2,145** | 18 / 74 / **11,048** | **47%** |
| The relay | 0 / 2.4 / 7.3 | 0.3 / 19 / 24 | 3% | 0 / 13 / 123 | 1.8 / 71 / 7,159 | 3% |
| Sent | 0 / 0.5 / 2.1 | 0.2 / 6.8 / 12 | 0 | 0 / 0.8 / 676 | 0.3 / 3.5 / 12,873 | 7% |
| The worker | 1.9 / 35 / 21 | 18 / 65 / 65 | 21% | 2.9 / 62 / 105 | 23 / 82 / 464 | 2% |

The servers' own accounts of the large run were lost, so the 240 one-core servers of `cbbd5091`, at 750,000 a second, stand in for them.

| % of a machine's cores, median / 90% machine | 48 servers | Their 10 clients | 240 servers | The 32 clients of 384 |
| --- | --- | --- | --- | --- |
| Computing | 8 / 14 | 7 / 10 | 16 / 23 | 25 / 29 |
| System calls | 3 / 5 | 3 / 5 | 4 / 5 | 4 / 5 |
| Sending, outside the process | 8 / 15 | 9 / 13 | 22 / 29 | 12 / 14 |
| Waiting for the host | 5 / 19 | 10 / 60 | 3 / 10 | 14 / 32 |
| Idle, waiting for the tick or for another machine | 75 / 89 | 73 / 86 | 53 / 73 | 46 / 58 |
| Share of the time in which the disk was busy | 8 / 15 | 0 | 4 / 7 | 0 |

### Why the last were last

- **On 48, slower machines.** Two servers lost 39 and 50% to their hosts, and had 18 and 10% idle. The first held up a quarter of the slowest, and the client that lost 60% held up 15%. Collectors explain 2 ms of 134.
- **On 384, one machine.** It held up 46% of the slowest as a leader and merger, and was up to 11 s behind. No fault was caused. Whether it was slower or had more work is not known.

### What stands in the way

- **Of the median: the tick,** which is half of it on 48 and two thirds on 384. The fullest machine sets it for all, while the median one is three quarters idle. A tick of 5 to 7 ms gave a median of 17 on other hosts, and a longer tail.
- **Of the tail and the ceiling: a leader keeps its work while its machine is full.** Only a third of the nodes lead, and nothing places leaders or mergers by load.

## The fifth table

This is `551bfd31` with default settings, after the work on the storm, the tick and lent shards, in the runs of [that entry](speed-on-separate-servers.md). [One machine's stages](figures-of-071.md) are apart. Every delivery was right.

| | 48 servers of two cores, 60 teams, the median run of three | 144 of one core, four teams, with a zone's loss and return |
| --- | --- | --- |
| Writes a second | 150,000 | 450,000 |
| **Wait p50 / p99, ms** | **24.7 / 108.5** | **65 / 1,188**; 64 / 260 before the cut |
| **The limit:** four bare hops and a sync, on the 48 | **4.2 / 40** | 5.0 / 43 |
| Tick, ms | 10 | 26 |

Each stage is given in ms as p50 / p99 / mean in the slowest 1%, and then as the p99 of the median, the 90% and the last machine.

| Until | 48: all | By machine | Share of the slowest | 144: all | By machine | Share of the slowest |
| --- | --- | --- | --- | --- | --- | --- |
| The last proxy, with the ticks | 9.8 / 70 / **60** | 58 / 101 / 101 | **43%** | 39.5 / 1,249 / **1,928** | 231 / 1,703 / 3,823 | **84%** |
| The leader | 2.8 / 9.5 / 3.5 | 8 / 17 / 22 | 0 | 4.5 / 46 / 8 | 16 / 78 / 221 | 0 |
| Gathered | 0.8 / 4.4 / 1.2 | 4 / 8 / 9 | 0 | 1.3 / 10 / 4 | 10 / 26 / 40 | 0 |
| Encoded | 0.1 / 0.5 / 0.1 | 0.5 / 1.3 / 2.3 | 0 | 0.3 / 93 / 72 | 4 / 34 / 196 | 0 |
| Committed and applied | 4.0 / 21 / 5.8 | 14 / 36 / 42 | 0 | 5.5 / 125 / 72 | 54 / 224 / 1,427 | 1% |
| Merged | 0.2 / 18 / 3.2 | 2 / 43 / 54 | 2% | 2.1 / 240 / 340 | 77 / 1,028 / 3,524 | 14% |
| The relay | 2.3 / 22 / 21 | 10 / 31 / 200 | 7% | 0.1 / 27 / 22 | 5 / 57 / 509 | 0 |
| Sent | 0.1 / 18 / 20 | 3 / 19 / 98 | 13% | 0 / 2.7 / 0.3 | 1 / 19 / 118 | 0 |
| The worker | 1.0 / 37 / 36 | 13 / 69 / 75 | 35% | 2.4 / 43 / 64 | 53 / 81 / 81 | 1% |

| % of a machine's cores, median / 90% machine | 48 servers | Their 16 clients | 144 servers, before the cut | Their 8 clients |
| --- | --- | --- | --- | --- |
| Computing | 10 / 17 | 11 / 13 | 17 / 21 | 17 / 19 |
| System calls | 6 / 8 | 4 / 4 | 5 / 7 | 3 / 4 |
| Sending, outside the process | **30 / 37** | 27 / 31 | **33 / 42** | 14 / 15 |
| Waiting for the host | 4 / 23 | 3 / 21 | 3 / 11 | 4 / 18 |
| Idle, waiting for the tick or for another machine | 48 / 65 | 56 / 63 | 42 / 72 | 63 / 70 |
| Share of the time in which the disk was busy | 13 / 28 | 0 | 4 / 8 | 0 |

### Why the last were last

- **On 48, more work on a few machines.** The same three or four proxies held up much of the slowest in all three runs. The fullest also relayed, and had 13% idle, with 41% in the tunnels. Other servers lost up to 59% to their hosts.
- **On 144, the fault.** Proxies that were left took the lost zone's writers and were elected, and had 4 to 11% idle while the median server had 53%.

### What stands in the way

- **Of the tail, and of a zone's 3 s: proxies.** They are counted by a price and chosen by dice, so a full one stays in use beside idle followers. A full proxy no longer lengthens the tick for all, which halves the median and moves its trouble into the p99.
  The next design is to count and choose them by their measured fullness, with standbys for a lost zone.
- **Of the median: packets.** The tunnels take twice what Braid does, so a shorter tick fills the machines: at a fixed 12 ms the median was 42 ms on one set and 93 on another. [Senders that clock themselves](own-pace.md) lost too.
- **On one machine: the collectors,** which hold half of the slowest 1% on three nodes, at every tick from 2 to 4 ms.
