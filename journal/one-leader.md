# One leader node, or several

**Problem.** On three nodes a change makes up to five hops, and each stage waits for the slowest of three senders. A small model of
Braid served Tidewell at a p99 of 5 ms with one leader node that writers reached directly. The plan was to gather the leaders on one node while
the load is light, and to spread them as it grows. Before building the part that moves them, I [fixed the placement](../experiments/one-leader/README.md)
and measured both ends.

Single runs on one 32-core machine, 3 to 5 s for each row. Waits are medians of the seconds' figures. Builds and tests ran beside most of them, which
the waits show far more than the cores do, so rows marked * say little about the wait.

| Tidewell on three nodes | Tick | Wait p50 / p99, ms | Server cores | Busiest loop |
| --- | --- | --- | --- | --- |
| **Three leaders** | 8 ms | 10 / 16 | 2.9 | 38% |
| | 5 ms | 16 / 40*, and 19 / 42* | 4.5, 4.3 | 47% |
| | 3 ms | 12 / 26* | 6.1 | |
| One leader, reached directly | 8 ms | 14 / 27* | 2.6 | |
| | 5 ms | 11 / 21*, and 13 / 21* | 3.3, 3.6 | 76% |
| | 3 ms | 13 / 29*, and 12 / 21* | 4.0, 4.1 | 83% |
| One leader, which also serves every reader | 8 ms | 23 / 38* | 2.7 | 71% |
| | 5 ms | 19 / 34* | 3.2 | 82% |
| Three leaders, and each node merges for its own readers | 8 ms | 15 / 28* | 3.8 | |
| | 5 ms | 14 / 29* | 5.0 | |

| 600,000 writes a second, one team, a tick of 10 ms | Wait p50 / p99, ms | Server cores | Busiest loop | From the tick until applied |
| --- | --- | --- | --- | --- |
| **Three leaders** | 15 / 24 | 3.4 | 42% | 7.0 ms |
| One leader | 21 / 31 | 2.9 | 68% | 12.2 ms |

Just before those seconds, the one leader's commits took over 100 ms for a while, and waits reached 2 s. Its loop was half idle. I did not find the cause.

**Choice: the leaders stay spread.** One leader saves a tenth of the cores at 8 ms and a quarter at 5 ms. But it checks, sorts,
compresses, applies and merges a whole round on one loop, one step after the other, where three nodes do a third each at the same time. At
Tidewell's rate that loop is already three quarters busy at 5 ms. So the load at which the leaders would have to spread again is about
the load at which gathering them starts to pay, and no run had a shorter wait than three leaders at 8 ms. That does not justify moving leaders by load.

**Wrong guess.** I took Tidewell's rate for light. At a short tick a batch holds one or two changes, and each has a receipt and an answer. All in all
the one leader's loop spent 5 µs on a change. The model had no retries, and so no receipts.

**Merging on every replica** replaces the hop of a page by the hop of a commit notice, and then compresses each page three times.

**When to try again.** Once a node has several loops, one leader keeps its saving and loses the queue.

| Also tried | Result |
| --- | --- |
| Answering writers every third or fourth tick | From no change to 0.8 core less, in three noisy runs. By a count of writes it is under 0.15 at 8 ms. Not worth a slower acknowledgement. |
| No wait for other leaders' entries before a sync | 4.8 cores against 4.5 at 5 ms. The wait could not be told apart. |
