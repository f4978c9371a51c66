# When a large cluster's leaders propose

**This rule was [later replaced](own-pace.md).**

**Problem.** With [junctions](scaling.md#junctions), a write on 240 machines took 52 µs of server CPU, against 34 on 48. That was
already the limit of 1.5 times, at a quarter of the target's size. I expected the two more stops to be the cost.

They were the smaller part. A build that counted where in the tick each stage ran showed **3.0 proposals a tick** at each leader,
against 1.2 on 48 nodes. Each stop sent once its usual senders had been heard, or after a third of a tick. One straggler therefore made
a second message, which made the next stop send twice as well. And a proposal is dear: a sync on two nodes, a page, and a message to
each relay and reader. Leaders that proposed on either side of a tick's end also took different stamps.

Single runs on the same 240 one-core machines, at 750,000 writes a second with four teams, all with the counting build:

| Who sends at a fixed point of the tick | Proposals a tick | CPU for each write | Wait p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| Nobody | 3.0 | 52 µs | 39 ms | 67 | 87 |
| [Every stop](../experiments/timetable/README.md), at 35, 60, 85 and 115% | 1.0 | 42 µs | 46 | 91 | 119 |
| Gateways and leaders, at 85 and 115% | 1.0 | 41 µs | 43 | 73 | 94 |
| **Leaders alone**, at 110% | 1.0 | 42 µs | 43 | 73 | 87 |

**Why leaders alone.** They have all of the gain. Each further deadline is one more chance to miss a tick, which the p99 of the second
row shows. And fixed points on the way would suit only one network's round trip, while a leader's point can only cost a tick.

**The price** is 4 ms at the median and 6 at the p99. Up to 96 nodes nothing changes: batches make one stop and arrive together, so
there is little to save, and the same wait to lose.

**A wrong first test.** It counted the leader's syncs, and got 124 a second instead of 50, since sealing history syncs too. It now counts
a reader's pages: 95 a second without the rule.
