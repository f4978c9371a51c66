# The wait through Kafka

The aims were a p99 of 25 ms for default producers and consumers at 50,000 a second, and 20 ms for sixty teams at Tidewell's rate. **Both are missed.**

```
bench/kafka/run workloads/speed/kafka-defaults.json --braid-door both --set warmup_s=15 --set measure_s=7 --kafka producer.linger.ms=5 \
    --kafka producer.batch.size=16384 --kafka consumer.fetch.min.bytes=1 --kafka consumer.fetch.max.wait.ms=500 --kafka consumer.max.poll.records=500
bench/kafka/run workloads/tidewell-3-nodes.json --braid-door both --set warmup_s=18 --set measure_s=7 --kafka producer.linger.ms=5 --kafka consumer.fetch.max.wait.ms=10
```

All figures are single runs on a machine of 32 cores that ran nothing else, of bedb0c10 (12f77c69 with the changes below behind switches). Every delivery was checked.

## Default clients

**A mistake:** to fit more variants into the time, two clusters ran side by side, on 16 cores each and one disk. Even the library's writes then took 12 to 14 ms, so compare the rows only with each other, and by the last column.

| Written through | Build | Acknowledged, p50 / p99 | Wait, p50 / p99 | Wait less acknowledgement |
| --- | --- | --- | --- | --- |
| Kafka | 0.6.1 | 58.6 / 97.8 | 58.4 / 102.9 | -0.2 / 5.1 |
| Kafka | None of the changes | 60.9 / 98.8 | 61.7 / 105.5 | 0.8 / 6.7 |
| Kafka | Only questions that overlap | 74.2 / 142.3 | 73.2 / 146.4 | -1.0 / 4.1 |
| Kafka | Only settling by the subscription | 70.1 / 134.1 | 71.2 / 142.3 | 1.1 / 8.2 |
| Kafka | All | 53.2 / 97.8 | 52.0 / 99.8 | -1.2 / 2.0 |
| The library | None | 11.5 / 21.6 | 13.1 / 28.8 | 1.6 / 7.2 |
| The library | All | 14.0 / 26.0 | 14.2 / 29.1 | 0.2 / 3.1 |

The host withheld 2.5 cores from the third and fourth rows. The changes are to [the question that each fetch asks](bugs/busy-consumers-end-is-old.md):

- Up to three questions to a shard overlap, a millisecond apart. Before, a fetch first waited for an earlier one's answer. This seems to give most of the gain, about 2 ms at the median.
- An answer has the stamp of a partition's last change, and a live subscription that passes it settles the end. Before, that took a second round with a commit. **Its gain is not established.**
- In a cluster of three nodes, which has no witnesses, an answer no longer goes to the node's loop and back. It was not timed alone.

**I guessed that reading was the slow half. It adds 2 to 7 ms; writing is the rest.** An idempotent producer's batch for a hashed table takes three commits in a row: the reservation of its keys in each shard, the intake's round, and its parts.
That was four times the library's time in the same set-up. Three intakes also make several times as many entries as the library's writers, and the tick grows with the entries (read, not measured). A pinned table, which is what a Kafka client creates, takes one commit, and the benchmark cannot write to one.

The frontend's window of eight requests to an intake is a small part. With up to 64, a millisecond apart, 24 simulated producers had a p99 of 21.2 against 22.2 ms with syncs of up to 0.5 ms, and 24.3 against 26.8 with 1.5 ms. On real nodes it later proved to be the largest part.

## Sixty teams

| Written through | Build | Acknowledged, p50 / p99 | Wait, p50 / p99 | Cores, servers + clients | Generator late, p99 |
| --- | --- | --- | --- | --- | --- |
| Kafka | 0.6.1 | 729 / 1,499 | 2,490 / 9,699 | 7.9 + 19.2 | 242 |
| Kafka | Now | 506 / 1,327 | 651 / 1,770 | 6.2 + 19.8 | 36 |
| The library | Now, with LZ4 from 2 KiB | 22 / 39 | 43 / 114 | 7.4 + 15.2 | 9 |

With a linger of 5 ms and fetches every 10 ms, the two settings alone take 15 of the 20 ms, and this machine is overloaded: 304 clients in one JVM take 20 of its 32 hardware threads, and even the generator is late. The manual's figures are with longer settings.

The profile of those runs was lost to a wrong option. One of a frontend's main loop at 3,000 writes a second is flat: fetches take 43% to finish and 13% to begin, writes 11%, and no method has over 6% of its own.
That one loop does every produce and every fetch of its node, so it is probably the limit here.

## What stands in the way

1. Three commits for a hashed table. 27879dc0 took one while a single log had all changes, which gave default clients 10 / 20 ms.
2. One loop for each frontend. Writes and fetches share no state but the connection, and could have a loop each.
3. The generator. Run its consumers in several processes before judging sixty teams again.

Apache Kafka was not run beside these: the machine for benchmarks had no second turn for it.
