# Running a source in the nodes

## The problem

[The capture](postgres-capture.md) could read PostgreSQL, and no command used it. A trial as a new user had found that Debezium in front of Braid could not fail over,
looked healthy when it was dead, stopped at a new column or a row of 576 KB, and took 929 ms at p99.

## Decisions

### Who runs a source

The catalog has each source's settings, its node and a random revision. Its leader asks that node twice a second. It moves the source after two silent looks, and also when the node cannot log in
to the database and another can. No lease is needed, since each try opens a named writer, which fences every shard.

PostgreSQL has to be fenced too, or a paused node keeps the slot for 60 s, and perhaps a lock. Each connection's `application_name` ends with the writer's epoch, and a session begins by ending those up to its own.
Ending whoever holds the slot would let a node that wakes throw out its successor.

A writer dials proxies on other nodes, so the frontends' token, which only one node knows, would not do. Each run draws a secret, and puts its hash into the source's record.
That call also shows that the record is current, so a node with an old catalog never takes an epoch. The token covers the source's tables alone, and dies with the revision.

### One rule for an add and a repair

The record names the request with which the history began. A run whose checkpoint names another, or that has none, replaces the slot and takes its generation from the epoch.
So a crash between making the slot and saving the first checkpoint needs no case of its own. Only the check of `add` refuses a slot that exists.

A repair is not automatic: a URL that now leads to an empty database would delete every row. A source that has not asked for one is refused it, since it gives up the changes in the slot.

There is no `set`. Changing the selection under a running source has a hole: a row that one run skips and a later one admits may lie below a shard's highest position. A drop and an add copy, and need no such reasoning.

### Sweeps

A sweep scans a snapshot of the table, and deletes this source's rows from before a position. The first design numbered those deletes in the order of their keys. They now end with the epoch and a count,
which needs no order: a shard drops a later epoch's deletes only if it has a change from after the sweep, and then it has the whole sweep.

At first the scan ran on the capture's thread, so the end of every copy stalled the live changes for a read of the whole table. That stall was not timed. Now the copy stays in the checkpoint, with all rows read,
while another thread looks for old rows. Only a sweep that has some holds the stream up.

A drop deletes rows, so it takes two surveys: the first saves the table as suspended. Otherwise a table that was renamed, swept and renamed back around a crash would never be copied again.

### Complete up to a time

| Option | Verdict |
| --- | --- |
| Only in `source show` | Lost with the node, needs a right on `*`, and a running reader cannot place it in its stream. |
| A record with a stamp to compare | Every reader must learn about stamps. |
| A record that follows the changes in the one order | Chosen. After a checkpoint the sink asks for `latest`, which closes every shard past all that is saved, and only then writes the record. |

That costs an entry in each shard each second, and is skipped while the database is quiet. The time is the marker's commit time. A commit takes its time just before it enters the log, so the promise is about commits that had returned, not about `ts_us`.

### Large rows

Values were limited to 1 MiB, but batches of 9 MiB already flowed for pinned tables. So only named writers got a higher limit, 8 MiB. Fourteen rows of 7.7 MB were captured over TLS, and reached curl and kcat.

The limit alone is no guard. pgjdbc allocates whatever a message's header says, and a node exits when it runs out of memory, so one row of 400 MB would end each node in turn. The driver limits only result sets.
`MessageLimit` reads the headers as they pass, inside TLS, and is put in place by reflection. A fetch of 100 large rows trips it too, and that table is then fetched a row at a time.

A wrong turn: the limit was first checked in the capture, which broke its own test of a 6.4 MB row with its old value. It belongs to the sink.

### In the cluster's status

A stopped, paused or lagging source has a sentence in `late_sources`, and the first line of `braid cluster status` says that there is one. It does not clear `healthy`: readiness and rolling restarts wait for that,
and a database that is down must not hold them up. It is not among the `problems` either, since every token sees those, and a source's problem names its database.

## Checks

Two faults were put in, and a test failed for each: a sweep's positions without the epoch, and progress that claims 1.5 s too much. No test was shown to fail for leaving out the closing of the shards alone.

The three faults of the trial with Debezium each have a test through a source: a dead capture in `SourceCommandsTest`, and an added column and a large row in `SourceTablesTest`.
`ManySourcesTest` compares every key's history in eight databases with one table, and twice kills the node that has the most sources.
Of `RivalWritersTest`'s 20 seeds, 6 have moves, 4 have a loss, and seed 14 has both. Seeds 61000 to 61039 passed with moves forced on, and 12 of them had both (7197fa73).

## Figures

The first figures were of 6353257c, and the machine's CPUs waited 1.0 to 1.6 s for their host in each run of 135 s.
The p99 of 9.0 to 9.5 ms meets the goal of 25 ms. The p99.9 was 13 to 14 ms, and the longest waits 59, 23 and 31 ms.

The backlog drained at 93%, 117% and 94% of `pg_recvlogical`'s rate. The two are timed a little differently, since Braid's start is left out, and `pg_recvlogical` goes first.
Both rates being alike suggests that the server's one decoding process is the limit; that was a wrong guess.

[The comparison with Debezium](postgres-beside-debezium.md) has the profile and later figures. The 929 ms above came from another machine and load, so it is no fair comparison.

## What stands

- A `TRUNCATE`, a drop and a repair hold the source's other tables up for a scan of the table. With several sources in one table, each scans all rows.
- `group skip --dead-letters` and salvage write with the ordinary limit, so they refuse a change of over 1 MiB.
- Placement is tested on real nodes only. The simulation covers the named writer under it.
- The example `PostgresMirror` stops, aloud, at a column that its own database lacks. The source and other readers go on.
