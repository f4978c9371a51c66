# One rule for the tick

**Problem.** A table chose the tick: 5, 10, 20 or 40 ms, by [the number of shards and of one node's clients](tick.md). Tidewell got 20 ms on
any cluster, so half of its wait was spent in the writers, beside idle cores. A thousand idle clients lengthened the tick as much as busy ones.

**The rule** (`BatchInterval`): the tick is the cost of a round, divided by the cores that rounds may take.

```
cost   = 25 µs a message + 6 µs a batch + 500 µs a shard
cores  = (2.75 + 0.03 a node) x the share that the busiest node has to spare, at least a quarter
```

Each node counts its messages and batches, and reads its CPU time, once a second. The sums travel with the readings of the beat, which already form a tree.

## What a round costs

One run for each cluster, with the tick changed every few seconds. One 32-core machine; waits are medians of the seconds' figures.

| Tidewell | Tick | Wait p50 / p99, ms | Server cores |
| --- | --- | --- | --- |
| 3 nodes | 20 ms (another run, on a busy machine) | 22 / 36 | 1.7 |
| | 8 ms | 10 / 16 | 2.9 |
| | 5 ms, with other work on the machine | 16 / 40 | 4.5 |
| | 3 ms, the same | 12 / 26 | 6.1 |
| 48 nodes | 20 ms | 19 / 31 | 4.9 |
| | 14 ms | 15 / 24 | 6.1 |

So one more round costs about 16 ms of CPU on three nodes and 57 on 48, where the prices give 17 and 71. The prices are fitted to these two clusters, and their split
between messages, batches and shards comes from one profile. The cores are a policy: they keep Tidewell near the CPU that it took before.

## Against the last release

Single alternating runs of 5 to 15 s, on a machine with other work, with every other change of this release included. They had 0.05 cores a node, and two batches a round.

| Workload | Wait p99, ms | Server cores |
| --- | --- | --- |
| Tidewell on three nodes | 21 against 33 | 2.8 against 2.4 |
| Tidewell | 30 against 33 | 7.1 against 6.2 |
| One hot key | 14 against 36 | 2.6 against 2.0 |
| Idle, in its first seconds | 25 against 27 | 1.3 against 1.1 |
| Small, with a burst and late teams | 26 against 18 | 2.9 against 2.5 |
| Cold start, two pairs | 471 against 223; 432 against 461 | 6.4 against 4.1; 9.1 against 6.6 |

The second row is why a node now adds only 0.03 cores, which leaves 48 busy nodes at 20 ms. With `tuning.tick = 14ms` they trade a quarter more cores for a quarter less wait.
One more pair, with the final constants and tests running beside it, had 39 against 38 ms on 5.9 cores against 6.0. In both pairs the second second after the start
was worse than before, with a p99 of 0.4 to 0.5 s against 0.05. An idle cluster of 48 rests at about 11 ms, which may be why.

A cold cluster meets its first load at 2 ms. That costs cores for a few seconds, but seemingly no wait: fixed at 20 ms, two cold starts had 508 and 619 ms on 6.4 cores. Starting
every cluster at 20 ms would slow the first seconds of those with few clients, so it was not done.

## Options

| Option | Verdict |
| --- | --- |
| Time a round, and steer by CPU use alone | Not built. A round's cost cannot be told from that of its changes, or of the compiler, and the simulation would always get the shortest tick. |
| Each node may spend half a core, and the busiest decides | Not built. By a count, no node of 48 sends over 43 messages a round, so the tick would be 2 ms, on over 20 cores. |
| Count a round's parts over the whole cluster, and price them | Taken. |
| Count only the shards that have entries | Not built. An idle cluster of 48 would rest at 2 ms, and meet a sudden load with that for some seconds. A lone write goes at once anyway. |
| Half these prices, and 1.5 cores for a cluster | Right for three nodes. 48 chose 11 ms and took 10 cores on a busy machine, against 6.2 at 20 ms. |

**Stability.** A longer tick puts more messages in a round, but fewer in a second, so the counts alone lead to one resting point. The CPU term is a
feedback with seconds of delay. So the tick lengthens at once, shortens a quarter of the way each second, and ignores a difference of an eighth. A test runs
2,000 random loads to rest. It showed that the eighth alone swings between 3 and 3.5 ms for ever, so lengthening needs one more step of 0.5 ms.
A change of load takes about four seconds to reach the writers.

## Stages

`Gather` had a different wait at each stage, and no bound on how often it sent: a straggler began a new batch, and then waited for all the senders that had
just gone. It now knows rounds. It waits a quarter of a tick, a straggler waits only for other stragglers, and a fourth batch goes with the next round.
At 8 ms on three nodes, each stage sends 125 to 128 times a second.

| Tried on 48 nodes | Wait p99, ms | Server cores |
| --- | --- | --- |
| Relays wait an eighth of a tick, as before, at 20 ms | 31.5 against 31.0 | 5.1 against 4.9 |
| Stragglers always go with the next round, at 14 ms, on a busy machine | 50 against 40 | 7.5 against 7.9 |

The second batch stays. Over 1% of rounds have a straggler, so without it the p99 grows by most of a tick.

I first allowed only two. With 500 writers, whose batches arrive all through a tick, leaders were at that limit, and the p99 was 51 ms against 46 in the last release.
In one noisy run, alternating, two gave 67 and 58 ms, and three gave 69 and 43 on no more cores. That proves little. I took three, which is nearer to the old behaviour.

## Why not 8 ms

Medians on three nodes at 8 ms, from the start of a tick:

| Step | ms |
| --- | --- |
| The proxy has heard all its writers | 0.75 |
| The leader has heard all proxies, and has proposed | 1.6 |
| Committed and applied | 3.7; p99 7.2 |
| Pages handed to the sockets | 4.5; p99 8.9 |
| The benchmark has the change (from its median wait) | 6.4 |

The way after the tick has a p99 of 9 ms by itself, and its tail arises in the commit. And of 2.8 cores in a profile at 7 ms, 1.35 were socket threads, 0.78 of
that in `write`: 18 µs for each of a round's 304 writes to clients. At 2 ms those calls alone would take 2.7 cores. A shorter wait needs cheaper writes or fewer
connections, and steadier syncs. [One leader node](one-leader.md) does not give it.

**Found on the way.** A test of cut-off nodes failed after this change. With other random draws it failed 4 times in 30 before it, too: a reader whose only link
was lost waited 0.9 s for its next relay, not 0.3. With that fixed it is 1 in 45, whose cause I did not look for.

That test is `OneSilenceTest`, to judge by the fix, and its seed is fixed. On the code of 0.5.0 it passed all of 180 runs, with seeds 0 to 59 and each of its three
places. At 1 in 45 that has a chance of 2%. The earlier failure was not traced.
