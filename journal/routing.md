# One rule for routing

**Problem.** A write passed a proxy, and above 192 shards also an entrance and a junction. Shards formed districts, provinces and regions, and each tier had
its own fixed number of nodes. So three proxies carried all writes of up to 48 nodes: at 1.5 million a second they were 85 to 95% busy beside a median of 46%.
And 288 shards on 36 nodes made three stops, though twelve leaders need one. A client could not name its zone, and nothing could leave a slow node.

**The rule** (`Router`, `ProxyTree`, `ProxyCount`) is in [the manual](../docs/architecture.md).

## Options

| Question | Options | Choice |
| --- | --- | --- |
| What bounds a branch? | Its shards, which never change. Or its leaders, which are what a proxy sends to. | Leaders. 576 shards on 48 nodes then make one stop. |
| Its size | The square root of the leaders, which gives the fewest messages between proxies. Or as large as the fan-out allows. | As large as allowed. A reader needs a connection for each branch, and readers' messages outnumber the proxies'. On paper that costs 14% more messages between proxies at 1,000 nodes. |
| How many proxies? | Each node sheds writers when it is busy. Or one number for the cluster, from the sums that already choose the tick. | One number. It needs no new message, and works in the simulation. It does not see a hot branch. |
| Who picks a writer's proxy? | A node that counts. Or the writer's dice, which rank each node by itself. | Dice. One more proxy moves only its own share, and no node keeps state. The fullest of many gets about half as much again as the mean. |
| Who sends once a tick in a deep tree? | The leaders, [as before](timetable.md). Or the lowest proxies. | The proxies, so that leaders know nothing of the tree. Fixed points at both had measured the same as at leaders alone. Not run on machines. |
| Fewest proxies | One for each 24 nodes, or for each 16 | 16. The busiest of 240 simulated nodes has 3,935 messages a second against 5,100, and of 1,008 it has 5,966 against 6,665. The tiers gave 3,253 at 912, before links had echoes. |

Going straight to the leaders from 32 KiB a tick for each is computed: 50 µs for a message and its answer, against about 1.5 ns for each byte passed on. Its gain was not measured.

**The price.** The busiest node of a large cluster has more messages and links than under the tiers, which had a stop more to spread them over. [Scaling](../docs/scaling.md#simulated) has the counts.
On one-core machines, where a message cost 115 µs, that needs a run before it is trusted.

## Tidewell's wait

Single runs of 5 s after 12 s, on a 32-core machine that ran nothing else, with three nodes and the tick fixed at 6 ms. Each row changes one thing.
The first row ran first, and two runs alike can differ by 7% in cores.

| Change | Wait p50 / p99, ms | Server cores | Taken |
| --- | --- | --- | --- |
| None | 11.1 / 19.5 | 4.43 | |
| One proxy in place of three | 11.0 / 19.2 | 3.71 | Yes, by load |
| Stages wait half a tick for stragglers, not a quarter | 11.1 / 20.0 | 3.86 | Yes, up to 3 ms |
| Messages to other nodes leave before the rest of the turn | 10.5 / 18.0 | 4.10 | Yes |
| Followers apply at once, not in bulk | 10.7 / 18.4 | 4.11 | No: within the noise, and 48 nodes need the bulk |
| One socket thread in place of three | 12.3 / 21.9 | 4.49 | No |
| No socket threads | 14.1 / 28.4 | 3.61 | No |
| One socket thread, the longer wait, early messages, and answers every second tick | 12.1 / 22.5 | 3.52 | No |

| Other single runs on that machine | Wait p99, ms | Server cores |
| --- | --- | --- |
| 48 nodes, 20 ms | 38.9 | 6.15 |
| 48 nodes, 14 ms, two proxies, 32 readers at a relay | 30.3 | 6.65 |
| 48 nodes, 12 ms (the host took much of its time) | 31.6 | 8.97 |
| 48 nodes, 12 ms, two proxies, 60 readers at a relay, the longer wait, fewer answers | 28.5 | 6.62 |
| 500 writers, three and eight batches in a round | 48.4, 43.3 | 3.14, 3.01 |
| The first 6 s, from a tick of 2 ms, and fixed at 20 ms | 340, 287 | 7.6, 4.5 |

Fuller relays pay on loopback. They were not taken, because [on separate machines](scaling.md#tidewells-last-milliseconds) they lengthened the wait.

**All together, against the last release.** Single runs on that machine, with default settings and every other change of this release up to then, zstd among them.
No target is met, and three nodes are no better than before these changes, when they had 23 ms on 2.8 cores. Why the gains above do not show was not found. Readers now expand zstd,
and one proxy makes the busiest node busier, which lengthens the tick; neither was measured by itself.

| Workload | Wait p99, ms | Server cores | The last release |
| --- | --- | --- | --- |
| Tidewell on three nodes | 26.6 | 3.1 | 36.4 on 2.3 |
| The same with TLS | 27.1 | 3.7 | |
| The same without, at 600,000 a second | 6,685, with the readers on 24 cores | 5.4 | Under 100, in earlier runs |
| Tidewell | 36.9 | 6.5 | 36 on 5.5, in earlier runs |
| The first 6 s | 438 | 6.4 | 220 on 4.5 |
| 500 writers | 48.4 | 3.7 | 46 on 3.7, in earlier runs |
| Small | 12.6 | 2.4 | 12.4 on 1.7 |
| Idle, in its first seconds | 34 | 1.3 | 33 on 0.96 |

In a trace of a cold start, a quarter of a second went by before the first page, on connecting and opening 768 sessions in code that was not yet compiled. The tick does not shorten that.

**Where a round goes.** A profile of three nodes at 4 ms, on a busy machine, had 6.1 cores:

| Work | Cores |
| --- | --- |
| `write` to clients, 17 µs for each of a round's 304 | 1.3 |
| Passing and encoding a round's 1,920 pages for their readers | 1.3 |
| Applying, on three replicas | 0.5 |
| History, since moved into the journal | 0.45 |
| Proxy and admission | 0.4 |
| Waking threads | 0.35 |

Encoding each page once took the socket threads from 2.86 to 2.36 cores, in two profiles on that machine. One message for all of a reader's pages might save 0.4 more at that tick, and was not built.

**Why not 8 ms.** A trace of every message showed a round's way as a chain of waits for the slowest: of the writers, the proxies, two syncs (1.1 ms each at the
median, 3.7 at the p99) and the leaders. Then each of the benchmark's twelve reading threads needs almost half a tick for its twenty workers. From 6 ms up the p99 is
about 13 ms more than the tick. And 240 writes to readers every 3 ms take 1.4 cores by themselves.

**Wrong guess.** I expected [one leader node](one-leader.md) to pay now. Only 30 of a round's 334 messages are between nodes. At 4 ms on a busy machine it took 3.9 cores against
6.7, but only because its loop was full and rounds merged: the wait was 26 / 81 ms against 14 / 39. One proxy gives much of its saving without moving a leader.

## Found on the way

A test that sixty late teams share their reads passed by luck: over eight seeds they merged 7.8 to 11.3 times what one team does, against a limit of 10. Those who came
first each started a read of their own. A crowd now waits 20 ms for its hindmost, which gives 5.6 to 7.6.
