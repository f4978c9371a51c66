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
