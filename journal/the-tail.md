# What makes the p99

**Problem.** With one log, three nodes had a p99 of 17.5 ms, where the set-aside commit 27879dc0 had 11 to 13. With 48 nodes on one machine, a tick of 13 ms had given a long tail that nobody had traced.
The targets were 8 and 15 ms. **Neither is met.** [The third table](where-the-time-goes.md#the-third-table) has the result.

Figures are from virtual machines of 32 cores, a new one for each of four series. They are p50 / p99 in ms, and every delivery was right. [Switches](../experiments/tail/README.md) took turns each second within a run.
Such figures are medians of five or six seconds' own, and those seconds' p99s spread over 3 ms or more. So differences under 1.5 ms in the p99 are not established.

## The gap to 27879dc0

**I had expected the collector, and then the yields.** It was mostly the leader's loop. At a tick of 3 ms that was 70 to 77% busy, against 50% on 27879dc0, so every stage that passed it queued.
It relayed for some readers, because its followers counted as proxies although writers go straight to a lone leader. It also merged all 32 streams.

| Change, with one log on three nodes at 3 ms | Without | With | Verdict |
| --- | --- | --- | --- |
| Followers merge for their crowd; separate runs on one machine | 8.9 / 15.4 on 5.2 cores | 8.2 / 14.8 on 5.6 | Kept. The busiest loop fell from 68 to 59%, so the rule's own tick fell from 4 to 2.5 ms. |
| Entries of 32 KiB go to both followers at once; the leader merging | 9.3 / 17.3 on 4.9 | 8.9 / 15.4 on 5.2 | Kept. Having no spare at all gave 7.5 / 13.4 against 8.1 / 14.8. |
| Background threads yield every 0.1 ms | 8.4 / 15.1 | 8.1 / 14.8 | Kept. With twelve shards, 10.4 / 17.4 became 10.2 / 16.6. On 27879dc0 it had gained 2.4 ms. |
| Replication's messages are written before entries are applied | 8.4 / 14.5 | 8.2 / 14.8 | Kept for its median, though that is within the noise. |
| A lone leader gets no readers | | | Kept. It was not timed alone. |
| All of these, with the rule's own tick; two series | 9.2 / 17.0 on 4.4 | 6.9 / 14.6 on 5.9 | The first figure already has the yields. |

On 27879dc0 every relay merged for itself. Here only one with over 40 subscriptions does: a few readers have the shortest way at the leader, and their fan-out costs it little.

| What lost, or was left out | Without | With | Why |
| --- | --- | --- | --- |
| Followers commit by themselves | 8.2 / 14.8 | 7.6 / 13.0 | At 2 ms it gave 7.1 / 18.6 against 7.2 / 12.9. Its model predates several rules of trust, and 0.6 ms did not pay for that risk. |
| Loops poll for 0.5 ms before they sleep | 8.1 / 14.8 on 4.6 | 7.3 / 14.2 on 5.4 | Cores |
| Loops poll for 2 ms, and socket threads for 0.3 | The same | 6.8 / 12.2 on 7.6 | Cores. It shows what wake-ups cost: about 1.3 ms of the median. |
| The loop reads other nodes' sockets; separate runs | 8.0 / 15.9 | 8.1 / 15.0 | No gain |
| Writers are answered every second tick; in mid-tick | 8.2 / 14.8 | 8.5 / 15.4; 8.1 / 13.1 | Not established |
| Relays wait for nothing | 8.1 / 14.8; 8.2 / 14.8 | 7.7 / 14.1; 8.6 / 16.9 | Not established |
| Writers go straight to three leaders | 10.2 / 16.6 on 4.3 | 10.6 / 17.7 on 4.9 | Lost on one machine. It was not run on separate servers again. |
| No sync of the journal; no scrub and no sync of history | 8.1 / 14.8 | 7.2 / 14.9; 8.0 / 14.9 | Only a measurement: the disk does not make the tail. |

## The collector

A node keeps only 8 to 15 MB of byte arrays alive, and about 30 MB are left after a young collection. So nothing was moved off the heap. Garbage was cut instead:

- The scrub built a copy of each window and dropped it, which was about 35% of a follower's garbage. It now checks windows in one reused buffer.
- A frame of pages is decoded in a reused array, since each page is copied out of it anyway. Pieces are joined in one before they are packed.

With one log, three nodes now pause about once a second in all, for 4 to 6 ms, which is 0.4 to 0.6% of the time. With twelve shards it is 0.6 to 0.8%, against 1.5% before. These changes were not timed alone.

The benchmark's own process pauses as much: twice in three seconds, for 5 to 9 ms. Half of its 3 GB of garbage a second is the library's copy of each page. That copy stays, since without it one held page would keep its whole message in memory.
A young generation of 40 GB for the benchmark gave 6.2 / 12.5, against 6.8 / 13.5. **That gain would come from the benchmark,** and is not in the figures.
ZGC ran once, on a host that withheld four cores: 29 / 660 ms, against 21 / 43 for G1 just before. That says little.

## 48 nodes

The tail between relay and worker came back with 16 logs at a fixed 10 ms, while the host withheld 7.4 cores: 79 / 836 ms, with 951 ms of the slowest in the last stage.
**The machine was full.** Nodes took 14.9 cores and clients 5.6. The benchmark's twelve reading threads ran for 4.4 cores' worth and waited for a core for 5.8, and sockets' windows closed. So pages queued for those threads, and not in the relays.
Each of them serves twenty workers, and gets no more of the machine than one of the nodes' threads.

On quiet hosts it did not come back at the rule's own tick. With 40 µs a replica in place of 68, the tick rested at 12.5 to 13 ms: 17.5 / 30.7 and 17.9 / 31.0 on 10.8 cores, against 23.3 / 39.9 on 8.1.
So the reserve is 40 again. **One earlier run is still not explained:** its p99 was 277 ms while only 0.4 cores were withheld on average.

## The cold start

The first 4 s of Tidewell on three nodes, in two runs each.

| | p50 | p99 |
| --- | --- | --- |
| 0.6.1 | 25, 24 | 455, 463 |
| One log, with the cold reserve of 2 ms | 26, 28 | 465, 424 |
| **One log, at least 14 ms while cold** | 17, 18 | 422, 424 |
| One log, and each node first warms up on a scratch cluster | 26, 24 | 389, 297 |

The flat 14 ms replaced four times the reserve. The warm-up was not taken, since it delays every start. With twelve shards, the p99 of a warm-up of 14 s was then 250 ms, against 279 for 0.6.1, in the one quiet pair.
With 48 nodes it was 860 against 676, **which is still worse.**

## What is not mended

- **An idle cluster costs more than on 0.6.1:** 1.73 cores against 1.42, after 8 s of warm-up. A profile of nine nodes showed no single cause. Reading the machine's load, the check for isolation, retention's messages and the benchmark's own questions
  each took 1 to 3% of the loops' time. An idle loop now skips the first of these. That was not timed.
- **A host that withholds CPU.** Each stage that wakes a thread grows: with five cores withheld, a commit took 6.9 ms and not 2.1, and leaving out the sync hardly helped. With 8 to 10 withheld, single runs had 44 / 123 on 0.6.1,
  35 / 105 with twelve shards, and 23 / 48 with one log. They were minutes apart, so they do not show that the regression is gone. With 16 to 20 withheld, the new build fell behind, as 0.6.1 did on 48 nodes. A tick of at least one commit's time is built as a switch, and met only a quiet host.
- **One slow leader still lengthens the tick for all.** A high percentile of the nodes was not built.
