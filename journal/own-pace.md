# Each node's own pace

**Problem.** [The tick](where-the-time-goes.md#the-fourth-table) was half of the wait, and two thirds above 96 nodes. The fullest machine set it for all, while the median one was two thirds idle.

**Result.** The common tick stays, since senders that clock themselves lost everywhere. A slow minority no longer sets it, and keeps a longer pace of its own. 144 simulated servers went from 101 / 135 ms to about 21 / 31.
**The p99 targets on one machine are not met:** three nodes have 15 ms and 48 have 28.

Figures are p50 / p99 in ms. Real ones are Tidewell's on a virtual machine of 32 cores, with every delivery right. Where [switches](../experiments/own-pace/README.md) took turns within one run, they are medians of four or five seconds' own,
and p99s that differ by under 2 ms are not established. All other runs are single. Simulated ones are one second each, on one-core servers with 60 µs for a socket call, hops of 0.5 to 1.5 ms and a few slow hosts.
One simulated write is priced as ten, so shards are empty there more often than in truth. With 0.7.0's rule, the simulation has a median of 101 ms on 144 servers, and real ones had 96 to 102.

## Design A: each sender goes when its way is free

A writer sends once fewer than so many of its messages are unanswered, a proxy does the same for each next stop, a leader for its entries, and relays wait for nothing. It is kept as [a patch](../experiments/self-clocked/README.md).

| | 3 nodes, and server cores | 48 on one machine | A tenth of the rate | 144 simulated |
| --- | --- | --- | --- | --- |
| **A common tick:** 4, 8, 4 and 6 ms | **8.5 / 15.4** on 5.2 | **14.4 / 26** on 15.2 | **9.1 / 15.6** on 3.7 | **22 / 33** |
| One message for a writer; the rest at once | 11.4 / 26.0 on 8.4 | 41 / 115 on 20.1 | 36 / 186 on 8.3 | 47 / 335 |
| Two at every stage | 10.6 / 22.4 on 9.1 | 42 / 194 on 20.3 | | 32 / 62 |
| Only writers, with one | 9.1 / 19.0 on 7.5 | | | |
| Only proxies, with one; a tick of 2 ms | 8.6 / 20.4 on 7.6 | | | |
| Only leaders, with one; a tick of 2 ms, and 6 on 48 | 7.9 / 17.1 on 7.5 | 28 / 134 on 19.7 | | |

**Why it loses.** With a common tick a change waits half a tick once, and its round then finds each stage free. Without one it waits for a part of a cycle at every stage. And a stage that goes whenever it can fills its core with rounds:
leaders made 3,900 a second and not 840, and each of those costs every later stage. An answer also takes longer than the tick, so writers sent half as often.

## Design B: a tick that the slow do not set

- The tick is the longest need, but for the neediest quarter of the leaders, half of the proxies, and a quarter of the rest. It is at least a quarter of any node's need.
- A node that is over 85% busy keeps a **pace** of up to 40 ms. Its `Gather` lets only so many whole rounds go, so they stay in step with the tick. That gives a replica set, a proxy or a relay a tick of its own with no new message.
- What a host withholds counts for its node's pace, and not for the tick. A lone node that is not full asks for 20 ms at most.

| 48 simulated servers, an eighth of which lose 50 to 80% | First seed | Second |
| --- | --- | --- |
| 0.7.0's rule | 20 / 51 | 18 / 53 |
| The slow are left out, and have no pace | 15 / 62 | 15 / 82 |
| **They have a pace, from 85%** | **16 / 34** | **19 / 58** |
| From 95% | 15 / 35 | 16 / 62 |

With four hosts suddenly four times slower, the seconds' p99 was 800 to 2,750 by the old rule, and 160 to 270 with the pace. A pace from 70% cost 5 ms of the p99 where no host was very slow.

**Wrong guesses.**

- I first left out the neediest eighth of all nodes. All proxies fit into that, and their long pace made the p99 44 ms and not 33. So roles count apart.
- I then left out a fifth of each role, which is none of three or four proxies. **On 48 separate servers with noisy hosts the tick rested at 28 to 32 ms, and the wait was 50 / 119, against 0.7.0's 41 / 105.**
  Two proxies lost 17 and 31% to their hosts, and most of the rest of their work was for bytes, which no tick lessens. 0.7.0's limit of 20 ms had hidden that. The simulation could not show it, since it has no withheld time. The present rule came of this.
- A node that stayed full could for a while raise the tick to 40 ms. That took the 160 to 270 ms above down to about 85. But one starved leader would then set the tick again, so it went.

## Each change's own gain

| Change | Without | With | Verdict |
| --- | --- | --- | --- |
| No least tick above 96 nodes; 144 simulated | 101 / 135 | 34 / 47 at 12.5 ms | Kept. A simulated zone's loss then cost 0.5 s, and set off no storm. |
| The slow are left out; the same | 34 / 47 | 25 / 36 at 6 ms | Kept, in the form above |
| No [timetable](timetable.md); the same, at 6 and 14 ms | 25 / 36; 37 / 53 | 22 / 33; 29 / 48 | Kept, for 4 to 8% more messages. From a tick of 20 ms, such leaders still make one round a tick. |
| Leaders always make one round a tick; the same, at 8 ms | 21 / 31 | 22 / 36 | Lost, though it saves 14% of the messages |
| A round waits up to three quarters of a tick; the same | 21 / 31 | 24 / 38 | Lost |
| **Shards close ahead;** the same | 27 / 42 | 21 / 31 | Kept |
| That, on 48 real nodes at a tenth of the rate and 8 ms | 15.5 / 26.6 on 12.9 cores | 14.6 / 25.0 on 10.9 | |
| Writers are answered 2 ms before the tick; 3 nodes at 4 and 3 ms | 8.5 / 16.1; 7.6 / 16.2 | 8.2 / 15.4; 7.2 / 14.0 | Kept |
| A shared machine may be 60% busy, not 50%, with a smaller reserve; 48 nodes | 18.0 / 34 on 10.6, at 14.5 ms | 14.1 / 35 on 12.9, at 9.5 | Kept for its median. The median second's p99 was 28 in both. |
| Proxies pass on without gathering; 3 nodes | 8.5 / 16.1 | 10.5 / 17.8 | Lost |
| Three proxies and not two; writers straight to the leaders | 8.5 / 15.4 | 8.3 / 15.0; 8.4 / 15.4 | No gain |

**Stamps.** The end of the tick as a stamp makes no merger wait on three nodes, where no shard was asked to close. On 48 at full rate, 1% of the entries were asked for. But at a tenth of the rate, a stream's three shards seldom all have a change.
Its merger then asked after the commit, and waited for a second one. Now a shard that was asked within 10 s joins every round of its node, and a round has one stamp also if it is the tick's second.

## The first stage on three nodes

At a tick of 4 ms it takes 3.9, of which half a tick is 2.

| Mean, ms | |
| --- | --- |
| The benchmark's generator, which wakes every 0.5 ms | 0.3 to 0.5 |
| From the tick until a writer runs. Sixteen share a thread, and each takes 13 µs. | 0.35 |
| Until the proxy's loop has its message: the writes, and a socket thread | 0.6 |
| Until the proxy has the round's last message and passes it on | 0.6 |

A generator that wakes every 0.1 ms was 0.3 ms less late, and gave 8.4 / 14.3 against 8.5 / 16.1. **That would be the ruler's gain, and was not taken.**

## The regressions of 0.7.0

| 48 nodes, with a quarter of each core taken | Wait | Server cores | Tick, ms |
| --- | --- | --- | --- |
| 0.6.1, in [an earlier series](withheld-cores.md) | 28 / 60 | 8.9 | |
| 0.7.0's rule | 39 / 127 | 11.2 | 20 |
| Ticks of up to 40 ms | 40 / 76 | 7.9 | 31 |
| **That, and the machine may be 60% busy** | **28.5 / 68** | 10.6 | 18 |

| Three nodes at a tenth of the rate, ms of a tick | 2 | 3 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- | --- |
| Wait | 7.0 / 18.2 | 6.6 / 12.8 | 7.6 / 16.3 | 8.7 / 15.7 | 10.7 / 17.4 |
| Server cores | 4.6 | 3.6 | 3.2 | 2.4 | 1.9 |

The rule chose 2.5 ms there, and woke every reader for a change or two. Now a node whose messages cost far more than its batches asks for up to 4.5 ms. 0.6.1 had 15.9 / 29 on 2.0 cores, so a part of that cost remains.

**The cold start is not the tick's.** With a cold tick of 14, 24 and 40 ms, the warm-up of 48 nodes had a p99 of 938 to 1,008, 1,008 to 1,655, and 1,004 ms. Three nodes had 239 to 375 with 14, and 352 with 24. It is not mended.

## What stands in the way

- **On three nodes, the collectors.** Ticks of 3, 2.5 and 2 ms gave medians of 7.4, 7.0 and 6.6, and p99s of 15.4, 15.6 and 15.0. Some node or the benchmark is stopped 1.1% of the time, for 8 ms. The slowest 1% spent 7.6 ms in such pauses.
- **On 48 on one machine, the cores.** At 8 ms the nodes take 15 of them and the clients 6, and in a noisy run ticks of 6 to 8 ms fell behind.
- **On one-core servers, a round's packets.** At 12 ms the fullest leaders and proxies of 144 real ones had 5 to 16% idle, and half of their work was the network's tunnels.

## Not timed

The last form of the rule was only tested, not timed: the shares that are left out, withheld time, the limit of 20 ms, the tick of thin rounds, and a reserve of 32 µs where the runs had 25.
Nor were bursts, 7 and 23 nodes, TLS, slow disks, the ceiling of one machine or 960 simulated nodes. On 48 separate servers an earlier form carried 7.5 to 8.2 million writes a second, with all other changes of that day.
