# Release 0.7.1 on separate servers

## The questions

One machine has no network between its nodes, one disk, and 32 cores for servers and clients together.

1. **On three servers of eight cores:** sixty teams of stock Kafka consumers wait 4.6 s on one machine, which their clients fill. How much of that is Braid's, once the clients have machines of their own?
2. **On 96 and 144 servers of one core:** what do a zone's loss and its return cost after the storm's fixes, and what is the median wait without the least tick?
3. **On 48 servers of two cores:** how far is Tidewell's wait from bare hops in the same minutes, where is the ceiling, and is the throughput level beyond it?
4. **On as many servers as can be had:** does the answer to the second question still hold?

The machines were shared virtual ones, without TLS, whose network uses their own cores. Their least round trip is 2 ms. Sets differ, so compare only within one.

## Sixty teams of Kafka's consumers

Three servers of eight cores and twelve clients of four ran Tidewell for 35 + 15 s on `854396df`, before this round's work on speed. Kafka's clients had the settings of [the comparison](kafka-wait.md#sixty-teams). Every delivery was right.
The hosts withheld 4 to 7 cores, from one client up to 36%.

| Clients | p50 / p99, ms | Acknowledged after, p50 | Cores: servers + clients |
| --- | --- | --- | --- |
| Kafka's, on hashed tables | 165 / 311, 128 / 309, 141 / 289 | 159, 120, 136 | 6.0 to 6.3 + 17 to 18 |
| Kafka's, on a topic that they create | 56 / 150 | 42 | 5.6 + 13.9 |
| The library | 32 / 68 | 35 | 3.4 + 6.3 |

**So the 4.6 s were the full machine's.** With room the second is kept, though barely by the longest waits, of 0.7 to 0.9 s, and not in the first 20 s after a cold start, which had a p99 of 2 to 2.6 s on hashed tables.
What is Braid's is the way in: a consumer has a record about when its producer has the answer. On hashed tables that takes three commits in a row, each after a tick. The servers were over half idle, and their busiest thread was the frontend's main loop, at 0.6 to 0.7 of a core.

## Three sets of machines

Each set had 144 servers of one core with 8 clients, and 48 of two cores with 16 clients, which ran side by side. No machine was chosen. With the Kafka runs they took 261 core-hours. **Every delivery of every run was right.**
The one-core servers took Tidewell's load for each node with four teams, and one zone of three was cut off for 15 s. After most cuts, the tunnels of one to three machines to that zone stayed broken for minutes, so those runs end in a partial cut.
The fourth question was not run: 144 servers still miss the promise, so more would have shown nothing new.

### On the way

Single runs. The second set's hosts withheld about twice as much as the first's.

| Build | Servers | Calm p50, ms | Loss, s | Return, s | What it showed |
| --- | --- | --- | --- | --- | --- |
| `288dde44`: spells and one route | 144 | 96 | 2.2 | 6.8 | The return was the worse half: 548 wrong doubts, and returning nodes full from catching up. |
| The same at a fixed 12 ms | 144 | 42 | 2.4 | 3.7 | No storm, so the least tick could go. |
| `71674ef7`: paced returns, no least tick, loans | 144 | 77 | 10.2 | 5.9 | No wrong doubts, but a few proxies were full while most followers idled. Elected proxies stayed proxies. |
| | 96 | 62 | 4.9 | 2.1 | The same |
| The same at a fixed 12 ms | 144 | 93 | 8.8 | 9.6 | These hosts could not bear that tick. |

On the 48, `288dde44` saved at most 4.4 million writes a second, behind one full leader, and `71674ef7` 7.5 to 8.2. So the ceiling is mostly the gain of [lent shards](followers-serve.md), though other changes lie between them.
`71674ef7` let three proxies set a tick of 30 ms, and Tidewell had 50 / 119 ms against 41 / 105 on 0.7.0. That rule was changed.

**Wrong guess:** that the simulation's 21 ms for 144 nodes would carry over. It had no price for the tunnels, which take a third of a real core, more than Braid does.

### A zone's loss and return

`551bfd31`, in the order of the runs. After it, only a client's return to its first choice (3 s, from 5) and a fix of purges changed the product.

| Servers | Build | Calm p50 / p99, ms | Loss, s | Return, s | A client's bytes in the cut | Wrong doubts from the cut on |
| --- | --- | --- | --- | --- | --- | --- |
| 144 | New | 51 / 192 | **4.7** | 2.3 | 1.06 times | 135 |
| 144 | 0.7.0 | 100 / 140 | 13.6 | 23.2, and not well again within the run | 2.5 times | 6,289 |
| 144 | New\* | 51 / 166 | **3.6** | 1.0 | 1.0 times | 175 |
| 96 | New | 42 / 117 | 1.7 | 1.1 | 1.0 times | 38 |
| 144 | New | 64 / 260 | **4.5** | 2.7 | 1.06 times | 111 |
| 96 | New | 44 / 165 | **3.05** | 0.8 | 1.0 times | 19 |
| 96 | New | 42 / 163 | 2.8 | 1.0 | 1.0 times | 36 |

\* This cluster was slow to form, while two machines' tunnels were broken, so the cut began 2 s before the timed part. Its calm is that of the run's end. The others are the median second's before the cut.

The storm is gone: the p99 was under 0.6 s again within about 5 s of each loss and return. **The 3 s are missed in all runs on 144, and in one on 96.** So is the median of 25 ms, and the calm p99 on 144 is longer than 0.7.0's.

### Tidewell on 48

Sixty teams, 25 + 20 s, in turn. The floor is four bare hops and a sync, just before each run.

| Build | p50 / p99, ms | The floor | Server cores | Withheld of 160 |
| --- | --- | --- | --- | --- |
| New | 24.7 / **108.5** | 4.2 / 40 | 17.6 | 11.9 |
| 0.7.0 | 33.0 / 74.2 | 3.8 / 39 | 10.7 | 8.5 |
| New | 21.1 / 83.5 | 4.2 / 37 | 15.6 | 11.2 |
| 0.7.0 | 39.4 / 91.1 | 4.4 / 41 | 12.4 | 11.8 |
| New | 27.6 / **119.3** | 5.0 / 43 | 16.2 | 14.6 |
| 0.7.0 | 42.8 / 98.8 | 4.6 / 50 | 13.0 | 16.4 |

**The median is a third shorter, and the p99 is longer in two pairs of three.** That is a regression in the number that counts. They are 5 to 6 and 2.3 to 2.8 times the floor. [The fifth table](where-the-time-goes.md#the-fifth-table) has the stages.

### The ceiling on 48

One run each, with two teams and steps of 10 s. Each cell is millions saved a second, and the p99 in seconds, in the step's last second.

| Offered, millions | 1.5 | 3 | 4.5 | 6 | 8 | 10.5 |
| --- | --- | --- | --- | --- | --- | --- |
| New | 1.5, 0.16 | 3.0, 0.18 | 4.6, 3.4 | 5.8, 7.1 | 7.1, 12 | 7.6, 18 |
| 0.7.0 | 1.5, 0.09 | 3.0, 0.52 | 2.1, 4.6 | 4.7, 9.0 | 3.8, 15 | 4.4, 21 |

Beyond its ceiling the new build saved 7.1 to 7.9 million, and 0.7.0 3.7 to 4.7. The median stayed under 0.15 s up to 6 million. But from 4.5 million on, a few slow leaders and mergers fall seconds behind in both.
