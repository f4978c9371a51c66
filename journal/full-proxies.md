# Counting proxies by how full they are

## The question for separate servers

The simulation has no tunnels, compiler or noisy hosts, and both open problems showed only on real servers. Does the corrected count bring a zone's loss on 144 servers of one core within 3 s, and the p99 on 48 of two cores back to 0.7.0's? Those are the smallest clusters that showed either.

## The problem

Proxies were counted by the price of their work. A real one cost several times its price, so a few were full while the median server was half idle. In the simulation, `testing/overload nodes=144 factor=9 withheld=30 seed=1` kept eight proxies at 100% for a whole cut, beside a median of 20%, and writes waited 15 s.

## The rule

Each node reports how full it is, and each head passes on the figure of its fuller proxies and of its fuller leaders. While the proxies are over 60% full and fuller than the leaders, their number rises by that ratio, to at most three times the priced one. It falls by 2% a second once they have much room. Readers are seated last on the nodes that would become proxies next, since a reader stays where it is.

| Option | Verdict |
| --- | --- |
| The count follows the fullness both ways | Not built. Noise would move writers all the time, and a new proxy runs cold code. |
| Rise whatever the leaders do | Not built. An earlier trial with twice the proxies made slow leaders slower. |
| A list of full nodes that are passed over | Not built. It is what a single slow proxy needs, since most of such a node's work is not its share of the writers. |

## In the simulation

Longest waits in seconds, one run each.

| | Before | After |
| --- | --- | --- |
| 144 nodes, factor 9, a zone's loss, seed 1 | 15.4 | 3.0 |
| Seed 2, whose proxies had room before the cut | 2.2 | 3.2 |
| Nine of 36 hosts six times slower, seeds 3 and 4 | 5.5, 6.1 | 3.3, 7.6 |

So it ends the lasting overload, and does nothing for the first two seconds or for slow leaders.

## On separate servers

One set of machines, whose hosts withheld more than those of the earlier sets. The runs took turns, and used 84 core-hours. Every delivery of every run was right. The two changes were not timed apart, and the build had no second sync yet.

| Tidewell on 48 servers | p50 / p99, ms | The way to the proxy in the slowest 1%, ms | Server cores | Withheld |
| --- | --- | --- | --- | --- |
| With the rule | 27.9 / 96.3 | 17.5 | 18.4 | 17.2 |
| 0.7.0 | 41.7 / 107.5 | 54.2 | 12.4 | 18.4 |
| With the rule | 25.6 / 95.2 | 28.3 | 18.4 | 15.9 |
| 0.7.0 | 41.2 / 97.3 | 38.9 | 12.5 | 15.0 |
| With the rule | 25.7 / 79.9 | 42.0 | 17.6 | 12.8 |
| 0.7.0 | 38.4 / 85.0 | 28.3 | 11.8 | 12.5 |

The p99 is now a little shorter than 0.7.0's in each pair, where it had been longer in two of three. The build without the rule was not run on these machines. The largest part of what is left is on two client machines.

| 144 servers, a zone is cut off for 15 s | Calm p50 / p99 in the median second, ms | Longest calm wait, s | Loss, s | Return, s |
| --- | --- | --- | --- | --- |
| With the rule | 62 / 250 | 1.5 | 4.8 | 3.2 |
| Without | 70 / 480 | 2.8 | 5.4 | 3.1 |
| With the rule | 91 / 415 | 2.3 | 5.7 | 2.8 |
| Without | 79 / 315 | 1.6 | 6.6 | 1.7 |
| With the rule | 73 / 355 | 2.0 | 5.9 | 1.8 |
| Without | 87 / 640 | 3.0 | 4.1 | 2.4 |

**No gain shows there, and the 3 s are still missed.** These machines also miss the one second with no fault, with either build.

## What stands in the way on 144

The slowest writes still wait before their last proxy, but now behind single machines. In three runs the worst was one proxy that was elected when its leader was lost, because the second replica noticed half a second later. In one of them its first handover failed, so the shard had three elections in 2.8 s.
Each run also had 23 to 33 slow marks, and half of all shards reached a third term. The next thing to try is that a full node tells those who send to it to use another proxy, in place of any handover.
