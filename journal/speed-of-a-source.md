# The speed of a source

`SCALE=5 WARM_UP=12 bench/postgres/run braid 2000 5 64000`, three runs each in turn, on a quiet machine of 32 cores. Debezium's figures are [earlier ones](postgres-beside-debezium.md).

| | Before | After | Debezium |
| --- | --- | --- | --- |
| The first copy of 500,000 rows, s | 9.2, 9.1, 9.8 | 3.5, 4.3, 3.8 | 7.6, 5.8, 6.6 |
| Wait p50, ms | 6.0, 5.5, 6.3 | 5.5, 6.1, 6.0 | |
| Wait p99, ms | 9.2, 8.9, 10.3 | 8.9, 10.5, 9.4 | |
| Backlog, thousands of changes a second | 112, 88, 71 | 83, 78, 80 | 107, 117, 109 |

The later build also had the timers for the stages below, and the second pause of the backlog, which has since been taken out. Only the copy has gained.

## The first copy

These are single runs with timers in the code, on a crowded machine, so differences of a few tenths mean little. The first two columns ran one after the other, and each of the others at another time.

| Seconds | 0.7.0 | Before | No sweep, and new JSON | Chunks overlap too |
| --- | --- | --- | --- | --- |
| From `source add` to a slot | 1.3 | 1.5 | 1.3 | 1.1 |
| Queries of the chunks | 2.0 | 2.4 | 1.8 | 1.4, beside the sending |
| Sending them | 2.6 | 3.4 | 1.2 | 1.7 |
| The search for older rows | 3.0 | 3.5 | 0 | 0 |
| Until `source show` has told | 0.9 | 1.1 | 0.6 | 0.5 |
| All, with the rest | 10.1 | 12.0 | 5.3 | 4.2 |

The loss since 0.7.0 has no single cause: every phase had grown. By the code, each chunk checks a longer definition, the search reads more fields of each row, and each new table waits for a note in the catalog. They were not timed apart.

- **A new table needs no sweep.** Each copy ended by reading all that it had written, in search of older rows. A table that this run has made has none from before its first row. That is the 3.5 s.
- **JSON is put together from parts** that are encoded once for a table or a transaction. Whatever needs an escape still goes through Jackson, since a key's bytes must not change. The capture's thread had 339 samples in JSON, and then 100.
- **The next chunk is read while one is sent,** and a chunk of small rows is fetched at once, not in twenty round trips. These two were not timed apart.

What stands: the sending is one thread, half of it in JSON and half in the writer, and much of it runs before it is compiled. About 1.7 s are the two commands' own start and the source's.

## The wait

In the same runs, a throwaway switch forced the tick of the source's writer. Each stretch is 5 s. The cluster named a tick of 2.5 ms.

| p50 / p99, ms | The named tick | 1 ms | None |
| --- | --- | --- | --- |
| From the commit's time until the source has handed it to its writer | 0.6 / 1.3 to 1.7 | 0.7 / 1.4 to 1.6 | 0.7 / 1.5 |
| From there until a flush is answered | 5.2 / 7.3 to 9.6 | 4.6 / 7.1 to 7.7 | 4.4 / 7.1 to 7.3 |
| From the commit to the consumer | 5.9 / 8.2 to 11.2 | 5.5 / 8.3 to 9.0 | 5.3 / 8.4 |

The first line is what `pg_recvlogical` took earlier (0.7 / 1.6), so it is the database's own sync. A wrong guess was that the poll of 1 ms adds to it: that read returns when data comes.
A marker or a checkpoint takes the thread about 0.5 ms, four times a second. So the source has nothing of its own to give up. Even with no tick the p99 is 8.4 ms, and the aim of 5 needs a quicker round in the cluster.

## The backlog

The earlier guess was that the capture's thread is the limit. It is not: with the new JSON the rate stayed at `pg_recvlogical`'s. The server's one process sends each message by itself.
The next guess was that it pays for waking its reader, which Debezium's sleeps would spare it.

| Thousands of changes a second, on the quiet machine | |
| --- | --- |
| New JSON, no pause | 72, 78, 89 |
| In turn with that, 0.5 ms whenever the socket is empty in a flood | 103, 161, 109 |
| Later, 1 ms beneath TLS, with a buffer of 64 KiB | 83, 78, 80 |

The first pause is unfit for TLS. A count showed that such a pause does cut the reads, from 32,000 to about 2,000, and yet the second gained nothing. The old build also has runs of 112 and 118.
So wake-ups alone do not explain it. A guess that was not tested is that the rate is high when TCP joins the server's small sends. [Both pauses](../experiments/backlog-pauses/README.md) are out.
The next step is to count the server's packets and processor time on the quiet machine.
