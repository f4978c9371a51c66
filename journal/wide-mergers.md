# A merger of hundreds of shards

**Problem.** [The audit](audit.md) ran on 48 one-core machines with 576 shards and about 700 writes a second. Readers of the whole feed waited
0.7 to 1.2 s while the cluster was healthy, and once 4.3 s. Readers of single streams were quick. No answer was wrong, but the promise is 1 s.

There were two causes, and I took the first for overload until the third try.

## The steady wait

A merger that holds a change asks its other shards to close that stamp. It did not ask a shard whose own change was still waiting, since that shard
is not the one that holds things up. But it is the next to do so, and it is complete only up to its change. With a few writes in every tick, each to
another shard, a round of asking therefore gained one tick. Wherever a round took longer than a tick, the merger fell behind.

Single runs on the same machines, of 30 to 200 s:

| Rule | The whole feed's longest wait in a typical second |
| --- | --- |
| As it was | 0.7 to 1.1 s for much of the run |
| Ask again only after the answer | The same |
| And rest 150 µs for each shard asked, above 96 shards | 0.9 to 1.0 s: worse |
| **And ask shards that have a change waiting too** | 0.15 to 0.35 s |

The profile was flat and the node full, which is why I first tried to ask less. That a rest made it worse gave the cause away: the wait was a number of
rounds. The first two rules stay, since a round costs three messages and a log entry for each shard; the last was not tried without them. In a
simulation with a round trip of 40 ms, a change takes 0.15 s with the last rule, and 4.45 s without.

## The stall

For six seconds the whole feed advanced exactly once a second, and then not at all, until the next fault. Once a second is a watch's heartbeat, and
the full stop fits its credit running out. So nothing from the merger reached one node, while that node's news still arrived. A call that hung for the
same ten seconds agrees.

Why the bytes stopped is not known. It did not recur in five more power cuts with a build that logs such strands. Three readings of the socket
code found nothing. The merger's machine had retransmitted 6,585 segments by the end of those runs, so loss in its saturated tunnel is my guess.

Why it lasted is known. Only the side that dialled gives up quickly, and it kept hearing news.

| Option | Against it |
| --- | --- |
| The dialler pings every 0.3 s, and the other side gives up as quickly | More idle messages, and a paused node would lose all its links |
| The other side stops pinging a node that it does not hear | As it was. News still flowed. |
| **The other side says that it misses the dialler, who answers, and gives up if that does not help** | Up to three more messages a second on a link that is busy in one direction |

Such a link now closes within 2 s. That bounds the stall, and does not bring it under 1 s. A merger of every shard waits for the worst of all its links.

## The full node

The audit then passed once with 576 shards, and failed on the next machines with a wait of 1,241 ms. This time it had sampled every machine: node 0 was at
100% for half a minute while the median was at 24%, and it lost touch with its peers at the late moments. It led the catalog and 36 shards, was the clients' first address, and
merged every whole feed, because a whole feed's home was its first shard. Other leaders were at up to 92%.

The same audit without faults, on 48 processes of one faster machine, 15 s each:

| Build | Node 0, % of a core | The other leaders |
| --- | --- | --- |
| As it was | 67 | 30 to 48 |
| Whole feeds merged by followers, spread by the feed's identity (two runs) | 53, 55 | 32 to 61 |
| **And a tick of 40 ms** | 46 | 23 to 38 |

Moving the merger was not enough, since a leader pays for each of its shards in every tick: an entry, and news for each merger. So a large cluster with over four times the usual
shards for each node now ticks half as often. That is a trade: the same tick adds about 25 ms to Tidewell's p99, and the wait of such a cluster was not measured. A small cluster keeps its whole feeds on
the leader: their mergers are narrow, and the extra hop would be all that changed.
