# The wait through Kafka

Default Kafka clients waited several times as long as the library. Two commands show it:

```
bench/kafka/run workloads/speed/kafka-defaults.json --braid-door both --tuned-for nothing   # 50,000 a second, 6 teams
bench/kafka/run workloads/tidewell-3-nodes.json --braid-door both --tuned-for haste         # 150,000 a second, 60 teams
```

All figures are single runs of 8 s on a quiet machine of 32 cores, unless they are called noisy. Stages come from a throwaway trace, which compared
a sample of records' timestamps with the clock at each step, and which was on in the later runs. Every delivery was checked.
The runs with one log add `--node-set cluster.shards=auto`, which is not the default. With twelve shards, every batch is still committed twice.

## One commit

| Default clients | p50 / p99, ms | Server cores |
| --- | --- | --- |
| Before: 12 shards, three intakes, a tick of 8 ms | 18.8 / 31.9 | 5.4 |
| One log for changes, a tick of 2 ms and the other changes below, but still three intakes | 16.5 / 32.0 | 8.7 |
| **The same, with every producer at the intake of that log** | **10.3 / 19.7** | 6.3 |

The host took more CPU time away during the last two runs than during the first. The first row's code had 51 ms on 16 noisy cores.

| Mean / p99 since the producer's `send`, ms | Three intakes (at one of them) | One |
| --- | --- | --- |
| The frontend has the batch; nearly all of this is `linger.ms` | 3.9 / 8.1 | 3.7 / 8.2 |
| The intake has it | 5.8 / 13.4 | 4.9 / 10.2 |
| It is in a round | 9.1 / 18.1 | 6.3 / 12.2 |
| The intake knows that it is saved | 20.3 / 34.0 | 8.4 / 15.3 |
| A consumer's frontend has its page | 17.6 / 31.5 | 9.5 / 17.4 |
| It is encoded for the first fetch | 18.2 / 32.6 | 10.1 / 18.7 |

The first row is the floor that the client sets, and one commit adds about 2 ms to it.

**I guessed that a second commit would cost 2 ms,** and nearly left two intakes of three forwarding. It cost 6 ms of the median. A shard takes one part of an
intake at a time, so a round waits for the whole trip of the one before, and rounds out of step make more pages and fetches.

While an intake's shard has all changes, one entry now holds a round's changes and marks, as for pinned tables. Whenever that is in any doubt (a new leader,
no room, a shard that is ending), the round is stored and forwarded as before.

| Who uses that intake | Why not |
| --- | --- |
| The partitions whose home is in the cluster's first log, for ever | A cluster founded on three nodes would never have a second intake, and a third of the room for marks. |
| The same, with marks handed over when the log splits | Old and new intakes must agree on the order of rounds that are still being forwarded. Not built. |
| **The producers that begin while there is one log** | Chosen. The id holds the choice, so nothing moves. Bursts of producers, and those beyond a quarter of the registers, are spread as before. |

The cost: such a producer stays with one intake until it restarts, however the cluster grows. One loop checks all their batches, with one entry under way at a time.
The highest rate of that was not measured. It carried 150,000 records a second.

## The frontend's window

A frontend had at most eight requests at an intake, which a few milliseconds of small batches use up. The rest then left when a round was answered, just too late for the
next. Requests are now 0.1 ms apart for each unanswered one, up to 32. On a noisy machine the way to the intake took 3.2 and 5.8 ms with that and 8.1 without for one log, but 9.0 against 8.6
for twelve shards, under a higher load from others. **Its gain is therefore not established.** Nor was that of the cheaper marks (a hash map for registers, no reflection for a batch) measured alone.

## Fetch sessions

Records were already encoded once for all consumers of a node. But each fetch named, looked up and answered every partition of its consumer. A session now belongs to its connection, which spares a cache, its eviction and
checks of ownership. Partitions that are at their end are passed over until they have news, and are looked at twice a second.

One Java consumer of 500 partitions, of which one gets about 800 records a second, on four noisy cores:

| | p50 / p99, ms | Frontend's cores | Bytes a second, to and from the consumer |
| --- | --- | --- | --- |
| 0.5.0 | 17.6 / 43.5 | 0.51 | 2,339,000 and 2,033,000 |
| Sessions | 10.2 / 24.0 | 0.18 | 80,000 and 16,000 |

Expect nothing from them where all of a consumer's partitions are busy, as in the two workloads above. franz-go, sarama, kafka-go and kcat each read all of 6,000 records from the new code, the first three checked for order.

## Sixty teams: missed

The aim was a p99 of 20 ms with `linger.ms=5` and `fetch.max.wait.ms=10`. Those two alone take 15 ms of the slowest records' wait.

| | p50 / p99, ms | Cores, servers + clients | Generator late, p99 |
| --- | --- | --- | --- |
| Before | 65 / 155 | 8.2 + 14.7 | 28 ms |
| One log, three intakes | 55 / 100 | 9.1 + 14.9 | 11 ms |
| One intake, and patient fetches ended in four phases by their lowest partition | 47 / 80 | 7.8 + 15.8 | 9 ms |

In the last run, pages reached the frontends after a mean of 9 ms, so most of the wait is in fetching. The 304 clients share one JVM, whose own generator was late, and which collected garbage 2% of the time. I suspect that JVM,
but did not separate its share from the frontend's. The phases were not timed alone, and were left out. Next, run the consumers in several processes.

## Two costs that a profile showed

With one log as the default, sixty teams had 57 / 95 ms on 6.6 server cores. The frontends' threads took 4.3 of those, and each frontend does all but its sockets on one loop.
So I profiled 50,000 records a second from 64 producers, on a crowded machine, where rounds are large.

| Share of the samples | Cause | Change |
| --- | --- | --- |
| 15% of the frontends' main loops expanded zstd. | An intake gave its whole round as one batch. From 64 KiB it thus passed for a bulk load, and was compressed on one thread before its commit. A slower round makes the next one larger. | The producers' own batches are counted, and a large round is encoded on several threads. |
| 19% of the leader's loop walked the readiness set. | Each frontend checks each partition's end twice a second. Each count walked all of the table's partitions that had changed since the index was written, of which a stream has a thirty-second. | A count looks up its own ids if they are fewer. In `ReadinessTest` it examines 100 partitions, of 20,000 that have changed. |

**Their gain in wait is not established.** Sixty teams had a p99 of 8,585 ms with neither change, 176 with the first and 387 with both, in single runs from which the host withheld 1.7, 2.6 and 3.9 cores.
Default clients at 50,000 a second had 21.8 ms before and after, on two machines. Their rounds seldom reach 64 KiB (computed).

Written by the library and only read through Kafka, sixty teams have 19 / 45 ms. So writing is about half of their wait, and the guess above that most of it is in fetching was probably wrong.
The rest of the profile is flat: a batch holds one or two records, and passes a dozen futures and two reservations of memory. Next, take the sockets and the decoding off the frontend's main loop.
