# Lean rounds

**Problem.** A round costs about the same however little is in it. On 48 nodes its 16 replica sets take 100 ms of the loops' time, which forces a tick of 12 ms. A commit took 2.1 ms on three nodes, where the floor is 0.5, and a write 4.1 µs of CPU.
The aim was a p99 of 10 ms on three nodes and 20 on 48, and twice the ceiling. **These changes do not get there.** They take 5 to 10% off a round's CPU time, and the nodes collect about a fifth less often. The rest of this entry is what stands in the way.

Figures are from virtual machines of 32 cores, and every delivery was right. *Quiet* runs had a machine to themselves. *Twins* are small clusters that run at the same moment on the same busy cores; their CPU times agree to about 2%, and their waits say nothing.
[The tools and patches](../experiments/lean-rounds/README.md) are kept.

## Where a commit's time goes

Means in µs, on twelve busy cores, with the first changes below and before [followers committed by themselves](followers-serve.md).

| Until | 3 nodes, 4 ms, 90 KB a sync | 18 nodes, 8 ms, 16 KB |
| --- | --- | --- |
| The follower's loop has the entry | 379 | 491 |
| Its sync is begun, after the other leaders' entries | 282 | 84 |
| The journal's thread is awake | 90 | 162 |
| The bytes are written | 98 | 87 |
| They are synced | 472 | 841 |
| The follower's loop knows | 115 | 167 |
| The leader's loop has the ack | 312 | 236 |
| Its own sync is done, and its turn has come | 241 | 163 |
| The entry is applied and its pieces are sent on | 239 | 250 |
| **All** | **2,228** | **2,481** |

So the disk is a quarter to a third. Most of the rest is waking a thread, or waiting for a busy loop, five or six times.

| For a replica set and round, on 18 nodes | Counted | The least |
| --- | --- | --- |
| Syncs | 2.2 | 2 |
| Turns of the three loops that flush replicas, without idle ticks | About 6 | 4 |
| Times that a loop wakes, also for proxies and readers | 16 | Not counted |
| Loop time for each of those | 240 µs | |

**Wrong guess:** that a round has needless syncs or messages. It has hardly any. Each step is slow because it begins with cold caches.
The profile of 48 nodes is flat: the kernel's switching and waking have 11%, calls through interfaces 5%, and no method of Braid's has 1%. Replication, applying and the journal are about a quarter of all CPU time.

**A wrong profile.** A profiler that samples on the kernel's clock ticks, 4 ms apart, sees the same phase of every round. It gave the journal's thread 17 to 20%, where the kernel's accounts had 10. Sample with perf events at an odd interval.

## What was kept

Shares are of all the nodes' samples on 18 nodes, before and after. They come from the profiler that is biased, both with the same bias. Only the sums further down were timed.

| Change | Its own gain |
| --- | --- |
| The journal's mark stays open. Each commit had opened and closed it before it could finish. | 6.1 → 1.1% |
| A branch of the readiness tree keeps its children's order in one word, and its last stamp. Links had cost two cache misses and the collector's cards. | 1.2% → under 0.4 |
| The size of the open window's index is a subtraction, and no search for each entry | 1.0% → 0 |
| A run takes 16 bytes in memory, not 60 | 20 MB a second less garbage at Tidewell (computed) |
| Receipts are written in place, and dropped unread when all are acknowledged | 2.1 → about 1.2% |
| A message's batches share their checks and their readings of the clock | On three nodes 2.8 → 1.0%, the second by the unbiased profiler |
| Blocks are put together in reused memory, and a window's runs are grouped without objects | These were about 2 and 8% of the garbage |
| A busy connection acknowledges every second message. Pages and entries go one way, so each had cost a packet back. | On one connection, 159 packets back for 300 messages, and not 301 |
| The catalog's chores, and the look at the disk, wake on the common grid | They were 1,990 of an idle 48-node cluster's 5,145 turns a second |
| No streams, lambdas or sorted sets where a page, a draft or a sync is made | Twins: 0.91 → 0.90 cores, which is within their noise |

The first seven, in quiet runs in turn. Cells have p50 / p99 in ms, then the cores of all servers and of their loops.

| | Before | After |
| --- | --- | --- |
| 3 nodes, 4 ms | 9.1 / 19.1, 5.77, 1.93; and 8.7 / 17.2, 5.40, 1.82 | 8.7 / 17.5, 5.29, 1.73; and 8.3 / 16.8, 5.08, 1.68 |
| Their collections in 8 s | 11 and 9 | 9 and 7 |
| 48 nodes, 10 ms | 16.1 / 40.7, 13.8, 10.7; and 43 / 211 with 3 cores withheld | 15.9 / 42.2, 13.1, 10.0 |
| 1,500,000 writes a second, one team | 26.5 / 42.5, 6.10 | 25.1 / 42.0, 5.88 |

The last three were not timed against a build without them on a quiet machine: the series that was meant to ran the same code on both sides. With them, an idle cluster of 48 took 1.78 and 1.69 cores.
Release 0.7.0 had 1.73 on another day, so **its idle cost is not taken back.**

## What lost

| Idea | Result |
| --- | --- |
| **The optimising compiler on 48 nodes** | Quiet, after 30 s: the loops took 7.0 cores and not 10.0, but the compilers still 2.6. The wait was 14.2 / 33. The warm-up's p99 was 1,925 ms against 725. Twins were about even at 45 s, also with thresholds a fifth as high. It pays only in runs of minutes. |
| More inlining by the quick compiler; the parallel collector's cheaper barriers | Twins: 0.90 and 0.89 cores, against 0.90 |
| A heap of 10% of the memory, not 4 | Half as many collections, but in a short run each took 16 to 19 ms and not 6, since what the start leaves is still young. The p99 was 22.4 against 17.5 on three nodes, and 30.7 against 42.2 on 48, in single runs. |
| Direct I/O for the journal | A bare commit of 90 KB took 494 µs against 439, and 32 at once 981 against 868. It saves 20 to 30 µs of CPU. |
| Smaller tables for zstd, in case cold caches favoured them | 3.05 ns a byte against 3.18 |
| A cache in front of the readiness tree | Twins: 1.20 cores against 1.21 |
| Fewer shards | Twins of six nodes: the loops took 0.83 cores with 12 shards, and 0.77 with 6. |

**The gain of one log is that of one leader.** With two shards, and so one leader for each replica set, those loops took 0.47 cores, and the journals half as much.
So one leader for all twelve shards of three nodes [was tried again](one-leader.md), now that a batch is cheaper and the followers merge. These are quiet runs of Tidewell.

| | p50 / p99, ms | The median second's p99 | Server cores | Busiest loop |
| --- | --- | --- | --- | --- |
| Three leaders, 3 ms | 7.4 / 17.7; 7.2 / 15.7 | 16.1; 15.6 | 6.6; 6.4 | 75%; 74% |
| The same with six socket threads, not three | 7.2 / 15.0 | 14.1 | 6.9 | 75% |
| **One leader, 3 ms** | 7.1 / 14.7 | 14.0 | **5.2** | 62% |
| One leader, 2 ms | 6.9 / 17.4 | 17.0 | 7.9 | 84% |
| Three leaders, at the measured tick of 4 ms | 7.6 / 13.6 | 13.3 | 4.8 | 68% |

One leader no longer loses: at the same tick it saves a fifth of the cores. But its wait is no shorter than that of the default, in single runs, and a small cluster would depend on lending shards for its highest rate. It was not adopted.
"Committed and applied" still takes 1.8 to 2.1 ms in these rows, and 2.5 at 2 ms.

## What stands in the way

- **Of a round on 48 nodes: cold code in 48 processes.** Only the optimising compiler took a third off, and after 30 s it still takes back nearly as much.
- **Of the ceiling: compression.** At 900,000 writes a second zstd has 21% of the nodes' time, all on leaders, the rest of encoding 10%, sockets 15%, three applies 12%, and the scrub 6%. The scrub must read twice what is written once retention is reached.
  Compressing on followers would triple the bytes between replicas, and on separate servers bytes cost more than zstd does. So the leading [is spread](followers-serve.md) instead.
- **Of the p99 on three nodes: pauses.** The nodes stop for 6 ms about once a second in all, of which copying 33 MB takes half. The benchmark's own process stops for 9 ms every two seconds.
- **Of the idle cost: signs of life.** An idle cluster of 48 with its clients writes 7,700 messages a second, of which 7,000 are pings and echoes.
- **Of the cold start: the quick compiler,** which has 40% of a node's CPU time in the first two seconds of load. Nearly all classes already come from the archive. Nothing was changed there.
