# The wait through Kafka

The aims were a p99 of 25 ms for default producers and consumers at 50,000 a second, and 20 ms for sixty teams at Tidewell's rate. **Both are missed.** The first wait was about halved in single runs. [Three later runs beside 0.6.1](release-070.md) had a shorter median, and a longer p99 in two.

All figures are from three nodes and their clients on one machine of 32 cores that ran nothing else, with one disk. Every delivery was checked. Times are p50 / p99 in ms.

```
D="workloads/speed/kafka-defaults.json --set warmup_s=14 --set measure_s=7 --kafka producer.linger.ms=5 --kafka producer.batch.size=16384
    --kafka consumer.fetch.min.bytes=1 --kafka consumer.fetch.max.wait.ms=500 --kafka consumer.max.poll.records=500"
bench/kafka/run $D --braid-door both      # hashed tables
bench/kafka/run $D --braid-door topic     # a topic that the clients create, which is pinned
```

## Beside Apache Kafka

Tidewell on three nodes, with sixty teams. Three runs in turn at 43fffffc, of 10 s after 25, on a quiet host.

| System | Wait of each run | Cores, servers + clients |
| --- | --- | --- |
| Braid's library, with fsync and default settings | 10.3 / 17.8, 10.4 / 17.5, 10.2 / 17.4 | 3.6 to 4.1 + 4.7 to 5.3 |
| Kafka 4.4.0 without fsync | 13.7 / 29.2, 14.1 / 29.4, 14.0 / 32.5 | 11.7 to 11.9 + 12.7 to 12.9 |
| Kafka with fsync | 242 / 401, 228 / 381, 226 / 373 | 2.5 to 2.6 + 5.1 to 5.5 |

Braid waits 0.6 times as long as Kafka without fsync, and the aim was 0.4. With the same settings Kafka [once had 95 ms](kafka-tuning.md), after a shorter warm-up.

```
O="workloads/tidewell-3-nodes.json --set warmup_s=25 --set measure_s=10"
./braid bench $O
K="$O --set streams=4 --kafka producer.batch.size=262144"     # on JDK 25
bench/kafka/run $K --kafka producer.linger.ms=5 --kafka consumer.fetch.max.wait.ms=10
bench/kafka/run $K --fsync --kafka producer.linger.ms=20 --kafka consumer.fetch.max.wait.ms=15
```

## Where a default client's wait goes

An idempotent producer's batch for a hashed table takes three commits in a row: [the reservation](late-parts.md) of its keys in each shard, the intake's round, and its parts.
Twelve shards have four intakes, so a tick has up to 100 entries where the library's writers make 12. A default producer's batch has about one record.

Timers in a build of its own (branch `kwait-lab`) gave these stages for one node, in single runs. A sync took 0.7 / 3.1.

| Stage | Before | With the wider window |
| --- | --- | --- |
| At the frontend, for a place in the window | 0.1 / **33.8** | 1.2 / 3.4 |
| At the intake, for the tick (12 and 11 ms) | 6.6 / 23.4 | 5.2 / 14.7 |
| The reservations | 6.4 / 14.5 | 3.7 / 10.2 |
| The round, of which its CPU | 5.4 / 10.9, 1.3 | 3.5 / 6.0, 1.0 |
| The parts | 8.4 / 18.5 | 5.4 / 16.2 |
| The whole request, in the frontend | 47.4 / 77.6 | 24.3 / 42.6 |
| The question that a fetch asks | 5.8 / 14.2 | 2.8 / 8.2 |
| An answer that is due, held for its ends | 3.2 / 15.4 | 0.5 / 7.4 |
| **From the write to its delivery** | **50.9 / 96.3** | **28.9 / 88.6** |

The first run had a profiler and lost 0.6 cores to the host, which accounts for some of its slower commits. The second also has the quicker question below, and its p99 is a pause of 72 ms in the generator's collector.

**The window was the cause that could be removed.** A frontend had eight requests at an intake, which answers them all at the end of a round. The next eight then left within a millisecond,
and whatever came later waited a whole round at the frontend. Above 25 ms a producer's five requests in flight run out too, which adds as much again. Now each unanswered request adds 0.1 ms to the pause before the next, up to 32.

**A wrong guess.** The simulation had put that window at 1 to 3 ms, since its CPU is free, and so it was left out at first.

| Change | By itself | Verdict |
| --- | --- | --- |
| The window | See above | Kept |
| Parts wait for no other senders at the proxy and the leader | Parts 4.5 / 10.5 and 5.1 / 13.6 against 5.4 / 16.2, but a tick of 12.5 to 13.5 against 11. The median wait was 29.6 against 28.9. | [Lost](../experiments/kafka-prompt-parts/README.md) |
| A round every 6 ms, whatever the tick | Only 105 rounds a second were made, against 78. The median was 32.4, and the tick rose to 19. | Lost |
| The same, with syncs that wait for no other leader | 30.7 / 50.7, with 1,010 syncs a second against 629 | Lost |
| A round as soon as the last is planned, and three open | 45.6 / 74.8. Parts queued for 14 ms. | Lost |
| A fetch's question waits only for committed entries | Nothing here: 2.8 to 3.2 against 2.9. With stalled syncs a fetch now gets its end, and before got none. | Kept |
| Fields by hand, and no streams, for what comes with each batch | Not timed by itself. Reflection was about a tenth of a node's loop, and a quarter for a pinned topic. | Kept |

### The profile

Each node's loop is 72 to 81% busy, so every hop queues, and the tick cannot fall. The frontend's main loop is 46 to 55% busy. This is before the fields by hand.

| Share of a node's loop, % | Hashed | Pinned |
| --- | --- | --- |
| Writing to sockets | 17 | 12 |
| Reading messages, and their handlers | 14 | 13 |
| Applying entries | 14 | 28, of which producers' offsets 17 |
| Making rounds | 13 | 25 |
| Counting ends for fetches | 11 | Under 3 |

Each frontend asks 4,000 questions a second for only 8 consumers, and each question passes a node's loop up to five times.

### Every run with the wider window

These are of variants before the fields by hand, so none is of the released code. Four of the seven runs on hashed tables had a pause in the generator's collector, whose cause was not found.

| Variant | Wait | The generator's collector, ms |
| --- | --- | --- |
| Prompt parts | 29.6 / 47.6 | 14 |
| The quicker question, which is nearest to the release | 28.9 / 88.6 | 72 |
| Both, with a profiler | 33.8 / 958.5 | 860 |
| The patch's window of 64, prompt parts and three open rounds | 42.0 / 1,056.8 | 986 |
| Both, and a round every 6 ms; with syncs that do not wait | 32.4 / 85.5; 30.7 / 50.7 | 92; 12 |
| Both, on a pinned topic, with a profiler | 20.4 / 40.4 | 17 |

## Sixty teams

```
bench/kafka/run $K --braid-door both --kafka producer.linger.ms=5 --kafka consumer.fetch.max.wait.ms=10
```

On hashed tables, after 16 s of warm-up, the wait was 586 / 4,620, on 8.0 + 18.9 cores. The machine is full: no loop of a node got half a core, and a commit took 7.6 / 35. The clients take half as much again as against Kafka.
The likely reasons are three headers on each record, which the checker needs, and LZ4; they were not timed apart. The frontends' threads spent 22% on compressing and 19% on encoding.
Sixty teams on a pinned topic, which is what Apache Kafka's rows have, were not run. The two settings alone take 15 of the 20 ms, and Apache Kafka has 29 without fsync. With 32 partitions, 0.6.1 once had 2,490 / 9,699.

## A cold consumer

[An independent record](independent-record.md) saw a new Java consumer wait 1.1 to 3.9 s on a new cluster. Both sides are cold, and opening takes many steps in a row.

| On three shared cores | The client | The node |
| --- | --- | --- |
| Three idle nodes | 0.8 to 0.9 s of CPU until its first record | 0.2 to 0.3 s for the first requests, and 0.07 s later on. It loads 800 classes. |
| The record's six nodes and all its clients, without faults | 1.2 s before it asks for offsets | 0.6 s for those, and 0.4 and 1.5 s for the first fetches |

So on a starved machine most of it is Braid's. A partition that is behind had its offset claimed and found, its end found, its age searched for and its reader opened, one after the other.
The end and the age only decide its turn for a place, so they are now skipped while one is free. With 10 ms on each hop of the simulation, the first records take 0.45 s instead of 0.65.

**That does not mend it on a starved machine.** In four runs of the record with this change, on three cores and with a load of about 100 around them, the longest of the first fetches took 1.4, 0.6, 1.2 and 0.8 s, and one run missed its second.
Two of them were traced. No hold ran out. In the slower one the claims took 1.4 s, the search for the offset 0.3 to 0.5, opening the reader 0.1 to 0.2, and its first page 0.1 to 0.2. The claims were not traced further.
The library's writes took up to 0.25 to 0.73 s in those clusters' calm spans, so each step costs about what any other request does there.

[Kafka's classes in the archive](../experiments/kafka-classes/README.md) took the node's part on idle nodes from 0.23 to 0.32 s down to 0.15 to 0.22, which did not pay for a slower installation.

## Earlier changes to the question

These were timed with two clusters on one disk, which was a mistake. Together they took what reading adds from 0.8 / 6.7 to -1.2 / 2.0. They concern [the question that each fetch asks](bugs/busy-consumers-end-is-old.md).

- Up to three questions to a shard overlap, a millisecond apart. Before, a fetch first waited for an earlier one's answer. This seems to give most of the gain, about 2 ms at the median.
- An answer has the stamp of a partition's last change, and a live subscription that passes it settles the end. Before, that took a second round with a commit. **Its gain is not established.**
- In a cluster of three nodes, which has no witnesses, an answer no longer goes to the node's loop and back. It was not timed alone.

## What stands in the way

1. **Three commits for a hashed table.** Committing the round beside its reservations needs a way to take a round back, which is what the reservations replaced.
   A standing reservation of all keys would save one commit, but an intake's failover would then stop other writers. Neither was built.
2. **The node's loop.** It checks and stores a producer's mark for nearly every record, and counts ends for every fetch. Both could go to other cores.
3. **The question.** A follower that asks is itself a vote for its leader, which would save the round of confirmations on three nodes.
4. **The generator,** for sixty teams. Its 304 clients share a JVM and the machine.
