# A tick that follows each node

**Problem.** [The last rule](batch-interval.md) priced a round over the whole cluster, and allowed it 2.75 cores. On 48 servers it chose 20 ms while most of their cores were idle.

**The rule** (`BatchInterval`, `TickNeed`). Four times a second, each busy node works out the tick that it needs, and the longest counts.

```
busy   = the busier of its loop and 1.2 x its machine, as measured
part   = the price of its rounds / the CPU time that it used
needed = tick x busy x (1 + 2/3 part), but no more than makes rounds a sixteenth of its work,
         and at least a quarter of its commits' time
```

Where rounds are all the work, a loop rests at 60% and a machine at 50%. A full loop lengthens the tick by up to two thirds in each period. Answers carry the tick, so a busy writer follows within a round.
Silence leaves it as it is. Each replica on a machine adds 68 µs to the least tick, and a node's first 3 s of work count double. A node that has [its machine to itself](where-the-time-goes.md) may fill more of it.

[Later](withheld-cores.md) the loop's limit rose to 75%, a lone node's machine was counted as it is, and commits came to count by their delay and by the leaders' mean.

| Option | Verdict |
| --- | --- |
| A fixed 4 ms | Right for three nodes on this machine. 48 nodes on it fell behind with ticks of 6 to 14 ms in turn: a p99 of 389 ms, on 17.5 cores. |
| Price / idle time, for each node | Not built. Its gain at rest is the true cost over the price, so it swings on a slow machine. |
| Scale the tick until the busiest is at a fixed limit | Not built. Work that is not rounds, near that limit, throws the tick to 20 ms. |
| The lesser of that and the old rule | Not built. Among 48 servers one is always compiling, so the old rule would always decide. |
| 27879dc0's: the lesser of price and measurement, a square root, and two reserves | Not ported. It is long, and takes a process that is stopped four fifths of the time for an idle one. |
| Tell machines apart by the kernel's boot id | Not built. Virtual machines from one snapshot may share it. Only the reserve needs to know, and it goes by host names. |
| **Scale the tick, with a limit that follows the part of rounds** | Chosen. A wrong price only moves the limit, and `BatchIntervalTest` brings 2,000 loads to rest with prices wrong by up to three times. |

## What a tick costs

Tidewell on three nodes, with [switches](../experiments/tick/README.md) that took turns. Each cell is p50 / p99 in ms, and server cores. Rows are separate runs, and the last had a quicker host.

| | 2 ms | 3 ms | 4 ms |
| --- | --- | --- | --- |
| Twelve shards, three proxies | 12.3 / 28.4, 8.7 | 11.8 / 26.7, 8.4 | 11.2 / 21.9, 7.8 |
| One log | 11.0 / 25.7, 5.3 | 9.8 / 20.2, 4.7 | 10.3 / 19.5, 4.3 |
| Twelve shards, with relays that wait and [writes in slices](cheap-rounds.md) | | 8.6 / 17.5, 6.4 | 9.4 / 17.4, 5.7 |

Below 4 ms the p99 gained nothing, and the busiest loop was then 68 to 85% busy. My first limit, half of a loop, chose about 7 ms and gave 12.8 / 23.3 on 4.2 cores. 0.6.1 had 16.3 / 27.4 on 3.4 in that series.

## Beside 0.6.1

The host withheld up to 16 of 32 cores for minutes, and runs in turn then said nothing: a fixed tick of 4 ms had a p99 of 18 ms in one and of 277 in another. So both builds ran at the same moment, each on 16 cores.
These are single pairs, at b34fc621 with switches, and every delivery was right. Each cell is p50 / p99 in ms, and server cores.

| Load | 0.6.1 | New | p99 of the cold start | Cores withheld |
| --- | --- | --- | --- | --- |
| A tenth of Tidewell | 15.9 / 29.3, 2.0 | 9.8 / 21.9, 3.8 | 210 → 498 | 0 |
| Bursts | 22.9 / 58.4, 2.8 | 21.4 / 50.9, 3.9 | 268 → 291 | 0.1 |
| Full rate after silence | 22.4 / 49.4, 4.7 | 21.5 / 51.7, 5.1 | 872 → 1,384 | 0.1 |
| 7 nodes, half the rate | 17.5 / 31.0, 4.0 | 14.0 / 31.7, 5.0 | 782 → 1,352 | 0 |
| 24 nodes, half the rate | 23.0 / 72.7, 5.2 | 22.8 / 44.3, 5.5 | 3,981 → 6,193 | 3.5 |
| `idle.json` | 8.6 / 27.9, 1.4 | 9.4 / 28.8, **1.6** | 91 → 184 | 0 |
| `tidewell-faults` on 33 nodes, a quarter of the rate and time | 24.8 / 56.6, 5.8; longest 453 | 22.3 / 58.6, 6.5; longest 451 | 1,761 → 2,114 | 0.1 |
| `capacity` at 1,200,000 a second | 477 / 5,669, 6.4 | **4,145 / 9,437**, 6.1 | 3,146 → 8,159 | 1.8 |
| Six nodes at 600,000 a second, which all stutter for 4 s | 109 / 3,129, 5.7 | **557 / 4,882**, 6.6 | 1,188 → 1,819 | 0 |
| Tidewell on three nodes | 14 / 26 s | 15 / 27 s | | 11 |
| 24 nodes, half the rate | 1.6 / 8.1 s | **6.7 / 11.4 s** | | 11 |

An earlier pair of 48 nodes, in turn and with 8 cores withheld, had 46 / 135 ms against **155 / 602**. The new build has all other changes of this release too.

**Wrong guess:** that the rule and raw blocks could only help. Where cores ran out, and in every cold start, the new build was worse. Four things were then changed together:
large blocks [are compressed again](one-busy-log.md#the-port) once the tick is 8 ms, the tick grows until rounds are a sixteenth of the work and not an eighth, cold periods count double, and [a round's silence](gathering.md) grows with the tick.

## The result

7f94dec2, with those four changes and all others of this release, in turn with 0.6.1 on all 32 cores. Default settings, and 10 s measured after 22 s (three nodes) or 18 s (48). Every delivery was right.
Each cell is p50 / p99 in ms, server cores, and in brackets the cores withheld.

| Tidewell | First | Second | Third |
| --- | --- | --- | --- |
| 3 nodes, 0.6.1 | 17.5 / 28.3, 3.2 (0) | 17.7 / 28.5, 3.1 (0.1) | 20.0 / 32.0, 3.9 (0) |
| 3 nodes, new | 17.8 / **39.7**, 5.8 (1.1) | 9.7 / 18.4, 4.1 (0) | 11.7 / 21.6, 4.3 (0) |
| 48 nodes, 0.6.1 | 24.4 / 38.1, 7.5 (0.2) | 23.2 / 36.1, 6.8 (0) | 25.2 / 39.4, 8.1 (0.5) |
| 48 nodes, new | 50.2 / **391**, 14.5 (4.7) | 25.9 / **277**, 13.0 (0.4) | 20.5 / **47.9**, 11.5 (0) |

No target is met. **On 48 nodes the p99 is worse in all three runs, on over half as many cores again.** The median second had a p99 of 171, 47 and 34 ms, against 36 to 39.
Most of the slowest deliveries' time in the two bad runs, 347 and 212 ms, passed between the relay and the worker. That was not traced further, so it may be the tick, the writes in slices, the relays' new messages or the benchmark's readers.
The tick ended at 13 ms in the two quieter runs. Those runs had a reserve of 40 µs a replica.

It was then raised to 68, which holds this cluster at 20 ms, as before (159b8db1). That removes the symptom, and the cause of the tail at 13 ms was [traced later](the-tail.md#48-nodes). Every delivery was right. The brackets have the seconds that the cores waited for the host.

| Tidewell | First | Second | Third |
| --- | --- | --- | --- |
| 48 nodes, 0.6.1 | 24.2 / 38.1, 7.6 (13) | 25.3 / 39.7, 8.2 (19) | 23.9 / 37.1, 7.2 (2) |
| 48 nodes, new | 25.7 / 41.7, 9.9 (7) | 24.8 / 39.2, 8.7 (11) | 24.4 / 38.1, 8.4 (1) |
| 3 nodes, 0.6.1 | 21.5 / 44.0, 3.9 (53) | 18.3 / 29.2, 3.2 (61) | 19.1 / 31.4, 3.4 (35) |
| 3 nodes, new | 32.6 / **96.3**, 5.4 (339) | 20.2 / **43.3**, 5.7 (60) | 14.1 / **32.8**, 5.0 (137) |

So 48 nodes wait about as long as on 0.6.1, on 14% more cores. **On that busy host three nodes had a worse p99 in all three pairs.** The host withheld more from the new build here, in the series above, and on separate servers.
So the short tick probably draws that on itself, by waking more often. The manual's row for three nodes is from the series above, where the reserve of 2 to 3 ms lay below the tick.

| Single runs | 0.6.1, at the same moment on 16 cores | New |
| --- | --- | --- |
| Six nodes at 600,000 a second, which all stutter for 4 s | 124 / 3,015, 5.0 | 119 / 3,015, 5.1 |
| `capacity` at 1,200,000 a second | 37.9 / 103, 7.0 | 34.6 / 116, 7.4 |
| `tidewell-faults` in a quarter of the time, on 32 cores | Not run | 19.5 / 44.3, 11.4; longest 473 |
| Three nodes with one log, on 32 cores | Not run | 9.0 / 17.5, 4.1 |

So the loss near the highest rate is gone in one pair each, on a quieter host than before. The p99 of a cold start on three nodes is still longer: 309 to 381 ms, against 202 to 226.

## Limits

- On 48 separate servers the rule chose 10 to 16 ms, though the median node needed 4 to 5: one to three leaders on starved hosts took 40 to 240 ms to commit. Taking a high percentile of the nodes, and not the longest, is the next thing to try.
- Containers with their own addresses on one machine each take themselves for alone.
- The rule spends idle cores. A tenth of Tidewell takes nearly twice the cores that it did.
