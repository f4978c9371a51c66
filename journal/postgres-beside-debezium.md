# The source beside Debezium

## The question

The goal for a [source](postgres-source.md) was a p99 under 25 ms from commit to consumer, and at most a fifth of that of Debezium into Apache Kafka, tuned for wait.
Its highest rate was to be twice theirs, or within 80% of `pg_recvlogical`'s. The fifth came from a trial in which Debezium took 523 ms at the median. That was its default `poll.interval.ms` of 500.

## Method

`bench/postgres/run braid` and `bench/postgres/run debezium` share the database's settings, the pgbench load, the clock and the check (`Tally`): the count of changes, and each table's balances.
Both have three nodes and three copies, on one machine of 32 cores with PostgreSQL 15. Braid has its defaults. Kafka and Connect are 4.4.0, and Debezium is 3.7.1.

Debezium gets every favour that was found. It has other settings for the wait than for the rate, one partition for each table, JSON without schemas, and no extended headers or statistics.
Connect is standalone and without transactions, so it may repeat changes after a crash, and does not fail over. Kafka has `acks=all` and two replicas in sync. By default it does not sync a write, and Braid does, so it is timed both ways.

## Tuning Debezium

Its source has two waits of `poll.interval.ms`: the reader sleeps after five empty reads, and the queue holds changes until `max.batch.size` have come. So both were set low, with a batch of one transaction.
These are single stretches of 5 s at 2,000 transactions a second, in this order in one process (390fbec0). The first two were still warming up.

| `poll.interval.ms` | `max.batch.size` | `linger.ms` | Other | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 4 | 0 | | 9.1 | 20.6 |
| 1 | 1 | 0 | | 7.4 | 16.9 |
| 1 | 4 | 0 | | 6.9 | 10.7 |
| 1 | 2,048 | 0 | | 5.9 | 10.8 |
| 2 | 2,048 | 0 | | 5.8 | 12.2 |
| **1** | **4** | **1** | | 3.3 | 6.1 |
| 2 | 4 | 0 | | 6.4 | 10.5 |
| 1 | 4 | 0 | `flush.messages=1` | 35.6 | 54.0 |
| **1** | **4** | **1** | `flush.messages=1`, one request in flight | 10.3 | 18.5 |
| 1 | 4 | 0 | Three partitions for each table, in a new process | 9.9 | 17.6 |

A wrong guess: no linger would be quickest. One millisecond halves the wait, probably since small requests otherwise queue behind each other at the broker.

For the rate, a poll of 5 ms, batches of 4,096 and a linger of 10 ms drained 114,000 changes a second. Three partitions, 20 ms, 8,192, 20 ms and lz4 gave 106,000.

## Results

[Performance](../docs/performance.md#from-postgresql) has three runs each in turn, of 437dc7f8. Every run passed its check. The CPUs waited under 0.4 s for their host, but 32 s in Debezium's third run.

| Goal | Result |
| --- | --- |
| A p99 under 25 ms | Met: 8.2 to 9.6 ms. The single run beside the tuning had 12.5 ms, after a warm-up of 5 s. |
| A fifth of theirs | **Missed.** It is about a third of theirs where Kafka syncs, and about level where it does not. Their median is then the lower. |
| Twice their rate, or 80% of `pg_recvlogical`'s | Met by the second half only: 102%, 90% and 121%. Debezium drains 1.2 to 1.7 times as fast as Braid. |

The runs are short: 40,000 changes for each wait, and 2 to 4 s for each backlog. The backlogs of the tuning, which were over twice as long, gave the same rates.
Debezium had 12 s of warm-up here, and about 40 s before its 6.1 and 18.5 ms in the tuning, so a process that has run for long may well beat Braid's p99 where Kafka does not sync.
The first copy is counted a little in Debezium's favour, since its last 32,768 rows may still be in its queue.

## Where the wait goes

A fifth would be about 5 ms beside a Kafka that syncs, and 2 ms beside one that does not. The source's changes carry no trace, so the two halves were measured apart, once each, on the same machine:
the database by `pg_recvlogical` with `test_decoding` under the same pgbench load, and Braid by `braid bench` with one writer of 8,000 values of 400 bytes a second and one reader.

| Stage | Typical, ms | In the slowest 1%, ms |
| --- | --- | --- |
| From the commit's time to a reader of the slot (p50 and p99) | 0.7 | 1.6 |
| The writer's tick, and the way to a proxy (means from here on) | 1.8 | 2.9 |
| To the leader, and into a block | 0.3 | 2.2 |
| A majority syncs it | 1.3 | 4.8 |
| The merger has heard from every shard | 0.7 | 2.2 |
| To the reader | 0.3 | 0.9 |

The typical stages add up to 5.1 ms, and the source's median is 5.2 to 5.9. So the capture adds little, and the wait is that of any write.
The database and the sync alone come to 2 ms typically, and to over 5 ms at the tail. Only the tick and the merge could be taken out, and [ticks under 4 ms](measured-tick.md) gained no p99 under Tidewell's load. They were not tried under this one.

## Where the rate goes

The earlier guess was that the server's decoding is the limit, because Braid and `pg_recvlogical` were level. Debezium reads the same log half again as fast, so `pg_recvlogical` is no ceiling.

A flight recording of a drain, on a crowded machine, had 152 samples of the capture's thread computing, 4 of it in its socket, and no wait for room in the writer. Each node's loop had about 20.
So that one thread is the limit. It spent 65% making JSON, 16% reading and parsing the stream, and 14% handing changes to the writer. Debezium makes its JSON on a second thread.

The next steps would be to encode each table's constant fields and column names once, and to make the JSON on another thread. Neither was tried. Each source has its own thread, so several databases do not share this limit.
