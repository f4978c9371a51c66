# Servers whose hosts are slow now and then

**Problem.** On 48 separate servers, [the slowest 1%](where-the-time-goes.md) passed through machines whose hosts withheld their cores. A bare commit had a p99 of 29 ms with one
follower and 18 with the quicker of two. Two designs were built against that. Neither is in the product; [the patches](../experiments/slow-hosts/README.md) are kept.

## Both followers get every entry at once

The [spare follower](spare-follower.md) gets its entries in bulk, or after 4 ms without a commit. The two ways took turns each second within a run, so they met the same hosts.
Eleven runs of 20 s on 48 servers, nine with six teams and two with 60, with various other settings. Every delivery was right.

| Both, less the spare, in ms | Median of the runs | Range | Runs in which it was better |
| --- | --- | --- | --- |
| The commit's p50 | -0.37 | -0.69 to -0.20 | 11 |
| The commit's p99 | -1.7 | -8.0 to -0.2 | 11 |
| The wait's p50 | -0.8 | -1.4 to -0.3 | 11 |
| **The wait's p99** | **+1.5** | -1.4 to +11.8 | 4 |

The commit gains less than the bare one did, since the spare already helps after 4 ms. The whole wait's p99 gains nothing, and the stage before the proxy was longer in six runs.
My guess is that proxies are spare followers, so that they now sync in every round.

With `speed/stalls.json` on one machine, at a tick of 6 ms, the commit's p99 fell from 15.9 to 11.7 ms and the wait's from 36.3 to 33.0, in one run. There the stalls stop whole nodes,
for longer than the hedge. On 48 nodes of one machine, one run each on a noisy host, the servers took 11.5 cores in place of 9.7.

**Not taken:** 0.8 ms of the median is not worth a sync in every round on a third of the nodes. It may be once proxies are no longer those nodes.

A middle way fed the spare at once for two seconds after one slow commit, or after two. In `CostTest`, where a few commits in 200 are slow, the spare then synced 175 and 118 times in place of 25.
So wherever it would help it is always on, and I dropped it untimed.

## Moving roles off a server whose host withholds its cores

[`SlowCheck`](slow-nodes.md) looks for delays over 40 ms, and excuses those below the node's own CPU time in a quarter of a second. So it seldom marks such a server.
The patch also marks one that lost over 25% of the time that it wanted, in the median of ten seconds, and twice as much as a neighbour. Six teams, in this order:

| | p50 / p99 / p99.9, ms | Withheld cores of 160 | Marks in 50 s |
| --- | --- | --- | --- |
| Without | 23.8 / 41.7 / 55 | 5.1 | 0 |
| With | 28.5 / 109 / 232 | 8.8 | 8 |
| Without | 24.6 / 51.2 / 72 | 9.7 | 0 |
| With | 21.2 / 38.7 / 61 | 5.8 | 6 |

**Not taken:** no gain shows. On the first set of machines the losses had lasted for minutes, and I assumed that they always do. On this set new servers were marked all through each run.
Each move also hands the work to a process that has not compiled that code yet, which may be the 109 ms.

## What else was looked at

| Suspect | Finding |
| --- | --- |
| The collector | 0.1 to 6 ms of the slowest waits there. On three nodes of one quiet machine it matters: 85 MB survive each collection, which takes 8 to 17 ms every two seconds. Not changed. |
| The compiler and history's threads | 0.02 to 0.04 and 0.015 cores a server. Not changed. |
| The journal's sync | Its median on one server was 0.5 to 0.75 ms, like a bare one's. |
| The tick | [The measured rule](measured-tick.md) stayed at 16 to 20 ms with the median leader a quarter busy, because one of 48 machines was always over its 50%, counting what was withheld. **Changed:** a node that has its machine to itself leaves that out, and may fill 75%. |

After that change the tick was 10 to 16 ms on a third, far noisier set of machines, where the median node needed 4 to 9. One to three leaders, whose commits took 40 to 240 ms, held it up.
Those five runs were cut off before their final check, so their waits are not given. A limit of 110% gave ticks of 5 to 16 ms and no shorter waits.
