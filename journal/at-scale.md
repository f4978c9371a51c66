# Release 0.7.0 on separate servers

## The questions

One machine has no network between its nodes, one disk, and 32 cores for servers and clients together, so 48 nodes on it fall behind at about 2 million writes a second.

**On 48 servers of two cores:**

1. Do the measured tick and one log for each replica set shorten Tidewell's wait there, beside 0.6.1 and the bare floor?
2. Does a cluster that was founded as three take up 45 more servers evenly, hold 5,400,000 writes a second, and where is its ceiling?
3. What do a loss of power, a pause, and a zone's cut and return cost at 3,000,000 writes a second?

**On 240 servers of one core,** the smallest size with three branches and two levels of proxies, whose present routing has only been simulated:

4. Does it form, carry 3,125 writes a second for each server and get through faults, with fixed shards and with moves? Which of the two should the largest run use, and how many clients does it need?

**On 144 servers of one core,** since 240 fell into a state of long waits and did not leave it:

5. Which keeps it there: the tick, the number of shards, the number of proxies, or quick doubts? Beside them, 48 servers time a new rule for the tick against 0.6.1.

**On 240 again:** 6. Does the slack of `WideCluster` keep it out of that state, through a scrape of all nodes, a start at full load, and faults? Only then does the largest run follow.

**On 912 servers of one core:** 7. Does the brief's largest size form, and take 3,000,000 writes a second to a million partitions? What does it hold, and what do a destroyed machine and a zone cost?

The pool refused that: "clusters of more than 500 nodes are not available now". So 900 servers were not run, nor simulated again, on this code. The question went to 384 servers of two cores.

## Method

Five sets of shared virtual machines took 607 core-hours. They differ, so compare only within one. The floor is p50 / p99 in ms of four bare hops and a sync ([`floor.c`](../experiments/many-machines/floor.c)).

| Set | Servers | Floor |
| --- | --- | --- |
| A | 48 of two cores | 5.1 / 39, 6.2 / 67, 5.2 / 66 |
| B | 240 of one | 4.5 / 25 |
| C | 48 of two, beside 144 of one | 4.3 / 20 |
| D | 240 of one | Not measured |
| E | 48 of two, beside 384 of two | 7.8 / 59 |

In B and C the generators ran on the client machines whose hosts withheld least. Servers were never chosen. In E, with over 256 machines, the tunnels delay the first packets to a new peer.
Every run that finished had every delivery right. **Four were cut off while far behind, so their final counts were not checked:** the ramp, the run with moves and the tick of 40 ms in B, and the defaults on 144.

## Tidewell with six teams, on 48

Runs of 20 + 15 s, in turn. Each cell is p50 / p99 in ms. The target was 10 / 20.

| Set | Build | Runs | Server cores |
| --- | --- | --- | --- |
| A | 0.6.1 | 35 / 75, 35 / 78, 35 / 78 | 12 to 13 |
| | `9a7c0656` | 23 / 95, 23 / 90, 27 / 158; later 21 / 95, 23 / 89 | 16 to 17 |
| | With a tick of 20 ms | 28 / 85, 31 / 81 | 13 |
| | With moves | 22 / 107, 26 / 133, 24 / 121 | 18 to 19 |
| C | 0.6.1 | 31 / 55, 31 / 58, 34 / 77 | 9 to 10 |
| | `4e258cd9`, with the tick of `9a7c0656` | 17 / 71, 17 / 113, 16 / 84 | 15 to 17 |
| | `bd84e15a`, a tick by the commits' delay | 18 / 48, 16 / 93, 17 / 121 | 16 |
| E | 0.6.1 | 40 / 117, 36 / 85, 39 / 86 | 11 to 13 |
| | **`53ab0899`, where a full machine lengthens the tick** | **34 / 97, 38 / 110, 36 / 93** | 11 to 12 |
| | With moves | 27 / 96, 30 / 101, 32 / 91 | 13 to 16 |

A short tick took a third to a half off the median and lengthened the p99. On E's hosts the released rule gives up that gain, and is about level with 0.6.1: its p99 was better in one pair and worse in two.
It has not run on quiet hosts. One later change, to the room of a loop, was not timed here. [The fourth table](where-the-time-goes.md#the-fourth-table) has the stages.

## Growth, the ceiling and faults, on 48

Set A, `9a7c0656`, two teams. Three founders took 150,000 writes a second while 45 nodes joined. One move of 161 ms gave them their share, and the longest waits of three seconds were 0.6, 1.8 and 1.4 s.
Seven joiners had not finished their warm-up. A ramp followed. Each cell is the median second's p50 / p99 in ms.

| Offered a second | 1,500,000 | 3,000,000 | 4,500,000 | 5,400,000 |
| --- | --- | --- | --- | --- |
| Grown, with moves | 37 / 178 | 55 / 344 | 201 / 4,162; 4.1 million saved | 3.6 million saved |
| Fixed shards | 39 / 250 | 68 / 807 | 141 / 2,245; 4.2 million saved | 3.7 million saved |

**The leaders set the ceiling.** The fullest had 2 to 9% idle: half of the machine went to Braid, a third to the tunnels, and the rest was withheld. Many followers were two thirds idle. A leader's profile is flat.
At 3,000,000 a node's disk grew at 0.8 to 1.1 times the mean, and its CPU was 0.4 to 1.9 times the mean, in both forms. Only three of 16 sets split, since a loop ran 30% of the time on a full machine.
`b822ee02` now looks at the machine, and was not run here. Release 0.5.0 had carried 5.4 million on other machines; no earlier release ran this ramp on these.

| Longest wait at 2,250,000, s | Without a fault | A leader loses power | Pauses for 5 s | A zone is cut off for 12 s | It returns |
| --- | --- | --- | --- | --- | --- |
| Fixed shards | 0.3 to 2.4 | 1.5 | 1.5 | 3.0 | 3.0 |
| Moves | 0.4 to 11.5 | Hidden by a backlog | 2.3 | 6.9 | 7.4 |

One generator lost two thirds of its cores, and was up to 1.4 s late, so the small faults are only bounded. With moves, the set on the slowest machines split, filled all three, and its merger stayed 10 s behind. Nothing moves load off a full set.

## The collapse above 96 nodes

On set B, 750,000 writes a second from cold had a p50 of 0.6 s and a p99 of 31 s. Release 0.6.1 had 0.6 and 9.6 s. [Release 0.3.0](earlier-scale.md) had 43 and 73 ms, on other machines and with other routing.
The median node then had 216 links to nodes, where the simulation counts a mean of 14. It had doubted a link wrongly 99 times, and spent 42% of its core in the tunnels.

The next three runs were recovering from their start, and collapsed at one moment. I blamed the benchmark's counters, and then a timer. It was my own first request for `/metrics`, which costs each cold node a tenth of a second.
So on 144 servers, at 450,000 a second, the load rose gently and that request was made on purpose. These are single runs of `bd84e15a` with [switches](../experiments/many-machines/switches.patch).

| Change | p50 / p99, ms | Tick, ms | Most proxies | Links to nodes, mean | After the request |
| --- | --- | --- | --- | --- | --- |
| None | Cut off | 10.5 | **413** | 104 | Grew to 12 s |
| Moves | 120 / 1,835 | **4** | 161 | 118 | Grew |
| At most 12 proxies | 95 / 2,163 | 10.5 | 12 | 31 | Stayed at seconds |
| No doubt before 0.9 s, and no way round a late proxy | 62 / 504 | 9.5 to 10.5 | 57 | 50 | Recovered |
| Both of those, and 48 shards | 51 / 268 | 4.5 | 12 | 20 | Recovered |
| **A tick of 50 ms** | **102 / 223** | 50 | 24 | 29 | Hardly seen |
| That, and moves | 102 / 424 | 50 | 14 | 26 | Recovered |

The tick stayed short while machines had 1 to 3% idle. A hiccup then made senders go round nodes that were only late, each way round cost messages, and batches that were sent again counted as a need for more proxies.

**Taken:** `WideCluster` gives clusters of over 96 nodes a least tick, of 50 ms on one core, and makes at most a sixth of the nodes proxies. It costs them the short wait, even on good machines. The cap has a unit test.
The least tick has none, and the simulation cannot show the collapse, since computing is free there. The two were not timed apart on 240, and the 25 and 20 ms for more cores are reasoned.
**Not taken:** patient doubts, which would slow every failover. They had the better median, so doubts that grow patient only after wrong ones are the design to try next.

With that (`cbbd5091`, set D), 240 servers had 110 / 786 ms through the same request, and recovered from it and from a start at full load. A leader's loss of power cost 3.0 s.

## 384 servers and a million partitions

Set E, `53ab0899`, default settings, 768 shards and 512 writers. The cluster formed in 12 s.

| Load | Result |
| --- | --- |
| 3,000,000 a second, four teams, 25 s | 68 / 872 ms, and at most 15 s. One node held up 46% of the slowest. |
| The same later, before any fault | 66 / 218 ms in the median second, and at most 1.3 s |
| Two teams: 3,000,000; 4,500,000; 6,000,000 | 63 / 161; 86 / 1,122; 369 / 2,474 in the median second |
| 9,000,000; 12,000,000 | 9.1 and 8.8 million saved, with a p99 of 7 to 8 s. The clients had 3 to 6% idle, so the servers' ceiling was not found. |
| A leader is destroyed | At most 1.0 s |
| A zone is cut off for about 16 s | At most 25 s |

The servers' logs and usage were over the limit of one fetch, which I saw only after giving the machines back. So why that one node was behind is not known.

## Open: the loss of a zone above 96 nodes

On 240 and on 384, waits grew by a second each second from the cut on, and went on growing after it had healed, until the load ended. Release 0.3.0 had 2.2 s on 240, and 15.7 s on 912.
On 240, the median machine was 54% idle during the cut, and a few were full, with five times its traffic. They are probably the remaining proxies, and the new cap may make that worse. Neither was checked.

The tunnels of up to five machines also stayed broken after the cut on 240. An earlier cut there, with waits of 53 s, had my own mistake in it: a node of another zone was still down, so one set had no majority.
