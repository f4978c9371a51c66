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
