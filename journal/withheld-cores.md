# A host that withholds its cores, and the resting tick

**Problem.** Where the host withheld CPU, this release had a longer p99 than 0.6.1 in four of six pairs. On a quiet host three nodes had 21 ms, against a target of 8.
**Three nodes are now about level with 0.6.1 under a controlled shortage. 48 nodes on one machine are still slower there,** and neither target is met.

[`hog.c`](../experiments/tail/README.md) takes a share of every core in random bursts of 3 ms. It is not a host: the kernel sees it, and can move threads away.
Figures are Tidewell's p50 / p99 in ms on virtual machines of 32 cores, a new one for each of four series, and every delivery was right. They are single runs, or medians of five to eight seconds where switches took turns.
Series 2 also lost up to 2 cores to its host. Series 3 lost 10 to 18, and compares nothing.

## Three nodes: the tick did not notice

With 60% taken, the new build had 49 / 113 at a tick of 3.7 ms, and 0.6.1 had 38 / 84 at 11 ms. The busiest loop ran for 48% of the time, and loops waited for a core as long as they ran. So they looked half idle.

| Fixed tick, ms | 3.5 or 4 | 6 to 8 | 9 or 10 | 13 or 14 | 20 | Twice the commits' delay |
| --- | --- | --- | --- | --- | --- | --- |
| 60% taken, series 1 | 53 / 121 | 47 / 107 | | 42 / 86 | | |
| 60% taken, series 2 | 123 / 277 | | 101 / 194 | 82 / 167 | 78 / 145 | 19 |
| 35% taken, series 2; 0.6.1 had 26 / 58 | 35 / 69 | 30 / 55 | 26 / 60 | 26 / 56 | | 5 to 17, mostly 8 |
| Nothing taken | | | | | | 1 or 2 |

| Signal | Verdict |
| --- | --- |
| The loop's wait for a core, from the kernel | Not built. It probably misses the time in which a host leaves a halted core asleep. |
| The share that the host withholds | Not built. One withheld core had doubled the median, and separate servers lose a large share with less harm. |
| A whole commit's time | Not built. A slow disk or a far follower would slow writers that wait for each answer. |
| **The median commit less the quickest** | Chosen. It sees every cause, and no distance or single pause. |

The tick is now at least three times that delay, but no more than eight times a round's price. Leaders count by their mean, so one slow machine no longer holds up all.
With the final rule and 35% taken, one run had 17 / 45 at a tick of 7.5 ms. Its partner on 0.6.1 was cut off by the time limit.

**Wrong guess:** that the delay could replace the rule of a quarter of a commit. In series 3 commits took 150 ms, and 48 nodes wanted only 3 to 7 ms, probably because a period had too few commits to differ. The quarter is back, as a mean.

## 48 nodes: it was not the tick

I had suspected the lowered reserve. But with 35% taken, the tick was at 20 ms. The new build had 78 / 301 on 12.2 cores, 68 / 422 with that tick fixed, and 0.6.1 had 32 / 76 on 9.3.
The machine was then 87% full and not 77%, and threads waited for cores twice as long. One cause is that a single thin round made `Gather` expect few sources, and cut each of the next eight rounds into up to four batches.

| Series 2 | Quiet, and cores | 30% taken, and cores; 0.6.1 had 31 / 77 on 9.5 |
| --- | --- | --- |
| As it was | 17.8 / 30.2, 10.8 | 293 / 1,139, 12.0 |
| 0.6.1's gathering | 17.9 / 29.1, 10.5 | 207 / 686, 12.0 |
| **Batches half a tick apart** | 17.9 / 30.0, 11.2 | 172 / 754, 11.7 |
| Three quarters apart | 18.4 / 31.6, 10.3 | 100 / 433, 11.0 |
| **Waiting for seven eighths of the most sources** | 17.4 / 27.0, 10.2 | 108 / 388, 11.6 |
| A tick of 30 ms | | 99 / 349, 11.7 |

That run began with a backlog, which makes its upper rows look worse. With sixteen readers to a relay, the first three rows had 143 / 520, 93 / 410 and 62 / 189. The two bold rows were kept, the second from a tick of 8 ms.

| Series 4, 25% taken | Wait | Cores | p99 of the cold start |
| --- | --- | --- | --- |
| 0.6.1 | 28 / 60 | 8.9 | 598 |
| **Now** | **33 / 100** | **11.2** | **1,376** |
| Now, with ticks of up to 32 ms | 41 / 80 | 8.4 | 963 |

So at the same tick a round still costs a quarter more than on 0.6.1. Profiles of twelve nodes on a crowded machine showed no single cause, and the one on 48 fell into series 3.
A longer tick buys the cores back for 7 ms of the median. One run was too little to take it. In one crowded run of twelve nodes the new build also fell behind by 13 s where 0.6.1 did not, with 0.8 of 4 cores reading history. That was not repeated or traced.

## Separate servers

With the delay alone, 48 servers had 18 / 48, 16 / 93 and 17 / 121. Before it they had 17 / 71, 17 / 113 and 16 / 84, and 0.6.1 had 31 / 55, 31 / 58 and 34 / 77. So the delay did not mend that p99.
Those runs showed that a lone node's full machine never lengthened the tick, if rounds were priced at under three eighths of its work. It now counts as it is, with what is withheld. I did not time that.

## The resting tick

On quiet hosts the tick came down from its cold 14 ms and stopped at 5 to 6.5, with loops little over half busy. With the delay as a guard, a loop may now be 75% busy and not 60%.

| Series 4, quiet | 60% | 75% |
| --- | --- | --- |
| Three nodes, first pair | 11.8 / 21.9 on 4.8 cores, at 5 ms | **9.1 / 18.3** on 5.4, at 3.7 |
| Second pair | 11.8 / 20.4 on 4.2, at 6.5 | **8.8 / 16.5** on 5.2, at 4 |
| A tenth of the rate | 8.5 / 17.9 on 4.0 | 8.8 / **20.2** on 4.4 |

`BatchIntervalTest` then showed that a full loop lengthened the tick too slowly. So above 75% the room grows back to what it was. That last form was not timed.

| Mean / mean in the slowest 1%, ms | Series 1, ticks of 2.5 to 3.5 | Series 2, 5.5 to 6 | 48 nodes, 12.5 |
| --- | --- | --- | --- |
| The proxy, with the tick | 3.3 / 8.0 | 5.4 / 9.1 | 8.5 / 14.2 |
| The leader, gathered and encoded | 1.0 / 1.9 | 1.2 / 2.2 | 1.6 / 5.5 |
| Committed and applied | 1.7 / 2.4 | 2.3 / 3.3 | 2.9 / 5.8 |
| Merged, at the relay and sent | 1.3 / 3.3 | 1.3 / 2.9 | 3.0 / 6.7 |
| The worker | 0.9 / 2.4 | 1.6 / 2.4 | 1.1 / 3.0 |
| **Wait** | **7.9 / 15.2** | **11.7 / 18.9** | **16.9 / 29.4** |
| [The floor's p99](where-the-time-goes.md#the-limit) | 5.4 | 5.4 | 10 |

**Twelve shards have little left to share.** They already share messages, syncs and wake-ups. Receipts, answers and seals make about a tenth of a loop's profile. Numbering takes 8%, merging 13% and fan-out 12 to 15%, whatever the shards.

## What lost, or was left out

| Design | Without | With | Why |
| --- | --- | --- | --- |
| Relays wait for nothing: three nodes twice, then 48 | 8.0 / 15.3; 12.1 / 19.6; 17.8 / 30.2 | 7.4 / 13.8; 11.3 / 18.1; 16.6 / 26.2 | It gains on quiet hosts, but sends half as many packets again, and [loses when cores are short](one-frame.md). |
| Writers go straight to three leaders | 8.0 / 15.3 | 8.3 / 15.6 | No gain |
| A tick of 2.5 ms | The same | 7.3 / 16.4 | Two more cores |
| No lingering before a sync; no spare follower | The same | 8.4 / 15.3; 8.0 / 15.0 | No gain |
| Writers are answered at half, or a fifth, of the tick | 12.1 / 19.6 | 11.7 / 19.3; 11.8 / 18.2 | Not established |
| A heap 2.5 times as large; a separate run | 11.7 / 18.9, with pauses of 5.7 ms | 12.0 / 21.6, with 12.6 | Fewer pauses, but longer |
| The parallel collector; a separate run | The same | 10.3 / 18.4, with 5.5 | Pauses as long |
| An HTTP worker's pages are 50 ms apart | Workers' p99 74, writes' 66, on 8.4 cores | 81, 43, on 6.8 | It moves the wait from writers to workers. |
| They are held for three, or six, times the group's write | The same | 90, 54; 98, 50 | The same |

An idle cluster took 1.57 cores against 1.27, of which 0.06 more were the compiler's. It was not changed. The compilers' options were not tried again.
