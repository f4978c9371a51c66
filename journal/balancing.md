# Balancing by load

## The problem

[Moves](moving-partitions.md) were made only on an order, or to even out the number of shards. Twelve shards make three nodes pay for twelve batches a writer and round, and a count of
replicas says nothing of hot keys. This is the port of 27879dc0's policy. It acts where `cluster.moves` is on and `cluster.shards` is not set.

Each shard notes a partition after every so many bytes, about a thousand times a second (`WriteSampler`), and reports 129 quantiles. The catalog's leader reads them every 2 to 4 s.
`Lineup`, `LoadCurve` and `Imbalances` are as in 27879dc0. Their constants are reasoned, not fitted.

## What differs from 27879dc0

| Question | Then | Now, and why |
| --- | --- | --- |
| A new cluster's form | A second way to found one (`FoundingLogs`) | It forms as ever, and an ordinary move follows at once. Recoveries and salvage then know one form only. That move takes 50 to 300 ms on cold nodes, and leaves empty ended shards for about twelve minutes. |
| A cluster of an earlier release | Merged after 10 s | It keeps its shards until five minutes have been light. A restart is quiet, and is followed by a backlog. A new leader of the catalog presumes the same. |
| Many partitions | An index whose ends went ahead | That is not ported, so `PartitionRoom` limits a shard's slots. Otherwise a merge could make a shard whose checkpoint fits no record. A table that needs a split waits for it. |
| Bursts that come again | Split and merged each time, for 13 ended shards | The second within five minutes counts as lasting. Nothing merges beyond 64 ended shards a node. |
| An operator's order | Undone at the next reading | It stands for five minutes. |
| A drained node whose neighbour is down | | The balancer has 10 s. What is still there is copied. |

## One log or many

Single runs of bc9bc1f6 on a machine of 32 cores, with every delivery right. Each cell is p50 / p99 / longest in ms, and server cores. `experiments/balancing/run` prints them.

| | Moves on | Off |
| --- | --- | --- |
| Tidewell, 3 nodes | 9.4 / 17.2 / 35, 4.4 | 12.0 / 20.9 / 47, 4.2 |
| Tidewell, 48 nodes | 17.8 / **43.8** / 120, **12.5** | 24.6 / 38.1 / 57, 8.6 |
| The longest wait of that cold start | **3,523** | 1,851 |
| A tenfold burst on 3 nodes, split at 500,000 a second | 30.6 / **385** / 913, 6.1 | 22.4 / 47.4 / 104, 7.0 |

Fewer logs save no cores, because the [tick](measured-tick.md) spends what they free.

**The split cost the burst more than it gave.** The move's own steps took 89 ms, and the backlog lasted three seconds. The suspects are two nodes that led for the first time, and sessions that began
with the smallest window. They were not told apart. One log had taken 1,800,000 a second on 27879dc0. So a lone shard now splits into three while that is cheap, at 200,000 to 500,000 a second, and above that
only if it is behind or full. A successor's session also inherits its part of the usual rate.

## The wait of a move

In the simulation with a tick of 20 ms, the longest wait was 40 ms without a move and 100 with one. A writer waited for its tick before it opened a session, before it had the ended shard checked, and before it sent.
Those steps now follow at once, and `MoveWaitsTest` holds the wait to 60 ms. The earlier test missed this, since the simulation's own tick is short.

A joining node first runs a scratch cluster in its process (`WarmUp`). Its gain was not timed again.

## The two workloads, before those changes

| Run | Result |
| --- | --- |
| `hot-spots`, 60 s | The busiest disk grew at 1.57 and 1.84 times the mean in the ten seconds of each shift, and at 1.16 to 1.18 after. The longest wait was 108 ms. **CPU was 0.2 to 1.73 of the mean** throughout. |
| 3, 12, 48, 45 and 9 nodes in 100 s | All deliveries were right, also those from the first cursors. The move to 12 nodes cost 136 ms. **Starting 36 processes at once starved the machine**, and waits reached 18 s before any move. They were 2 to 4 s after it. |

CPU is uneven within each replica set, by the roles of leader and [spare follower](spare-follower.md), and no cut changes that. Three shards a set would, at three times the syncs and messages, so only a set whose leader is the limit gets them.
The second workload now adds six nodes at a time.

**Neither workload, nor the burst, was timed again after those changes**, since the quiet machine was taken. So the goal of 100 ms is not shown. On three cores of a busy machine, `grow-and-drain` at 1,500 writes a second
(b863cd54) delivered everything. Its two moves cost 184 and 111 ms, of which their own steps took 85 and 49.

## The two workloads and the burst, afterwards

These are from 56fc40f5, on a quiet machine of 32 cores. There was time for only these runs.

| Run | Result |
| --- | --- |
| The tenfold burst, moves on, twice | p99 55.6 and 54.3 ms, longest 104 and 94. The one shard did not split. |
| The same with moves off, once | p99 66.6 ms, longest 104 |
| `grow-and-shrink`, once | **Missed.** The steps of the 15 moves took 31 to 111 ms. But the p99 was 1,851 ms and the longest wait 4.3 s. Each long wait began in the second in which six more processes started on the same machine, and the moves came about ten seconds later, with waits of up to about 290 ms. The host withheld 178 core-seconds. What the starts starve was not traced. |
| Its shares | Disk growth was 0.7 to 1.3 of the mean in 17 of 20 spans. CPU by node was 0.2 to 2.75. |
| Its end | **The removal of 36 nodes never finished**, and the run failed. Its last error was a refused connection. By reading, the benchmark's own client knew only nodes that it had removed, and a retry drained those again. It now takes a new client. Only a run of 3, 9, 6 and 3 nodes has passed since, with a team that went back to its first cursors. |

On 48 separate servers of two cores, an independent run found the leaders' machines full and their followers two thirds idle, yet only 3 of 16 sets split. The process used half of the machine, and the kernel much of the rest.
A set now also splits if its leader's machine is 85% busy while its followers' are under half. `BalancePolicyTest` holds the rule, and its gain was not measured.
That run also showed that sets get equal writes on machines that differ twofold, and that nothing sheds load from a full set.

## What the random runs found

Seed 58000007 never ended. An ended shard that had passed its latest values on asked all successors of its move whether a snapshot was complete, and each of those did the same. So the questions doubled with every split and merge:
258,000 were under way. Each slot now takes one way (`ManyMovesTest`). A reader from the earliest still costs questions in the square of the moves.

With balancing forced on, the main scenario then passed for 118 seeds from 58001000 (two of 200 shards were left out), and for 200 from 58002000 on b863cd54.

## Not done

- Leaders and mergers are not chosen by load within a set. Proxies and relays follow the load only in number, as before.
- Groups and intakes spread over the founding shards, so over twelve leaders in a cluster that began with three nodes.
- Old history does not move to even out disks.
- Each reading brings the status of every replica to the catalog's leader. That was not timed above 48 nodes.
