# Capturing PostgreSQL

## The problem

Braid exists to follow a database, and could not read one. A trial as a new user needed Kafka Connect, Debezium, 140 lines of superuser SQL and a long script.
The capture could not fail over, a new column stopped it, a new snapshot lost deletes, and a change took 523 ms at the median to arrive.

[What a source can prove](what-a-source-can-prove.md) has since replaced the counted positions, the barrier and the check for a restore that are described here.

## What is built

`sources/postgres` is the database's side. Its tests use a sink in memory that acts like a partitioned log. [Running a source in the nodes](postgres-source.md) has the rest.

| Built | Where |
| --- | --- |
| The check of settings, rights and tables, with remedies; passwords from a file or the environment | `SourceCheck`, `TableSurvey`, `Password`, `DatabaseUrl` |
| pgoutput to JSON | `PgOutput`, `LiveChanges`, `ChangeJson`, `ValueFormat` |
| The loop: checkpoints, confirmation, heartbeats, reconnects | `Capture`, `Session`, `SlotStream`, `ChangeSink` |
| The first copy, backfills, and rereads of rows with an unchanged large value | `Copier`, `Window`, `Visibility`, `Round` |
| New, altered, renamed, dropped and keyless tables | `CapturedTables`, `Table` |
| Noticing a lost slot, an altered publication, and a promoted or restored server; the repair | `History`, `Capture.begin` |

## Decisions

### Positions, and what is repeated after a crash

A position is (generation, LSN of the commit, index in the transaction). Each row message takes two indexes, for a delete and a put, whether or not it is passed on, so positions depend on the log alone.
A change's own LSN would not do: it does not rise across transactions, and one record can hold many inserts. A counter of changes would shift whenever a chunk of a copy came out differently.

Whatever comes from a query can differ the next time. It takes its position from a *marker*, a `pg_logical_emit_message` that the capture writes after the query and heeds only once.
That needs PostgreSQL 14, and no table or trigger. The same marker is the heartbeat, twice a second, and its commit time is the time up to which all commits have been heard.

So a live change is saved once. The rows of a chunk whose checkpoint was not saved are read again, and are saved again as newer reads.
Writing each chunk into the marker would make those exact too, but would send the whole copy through the database's log; it was not built.

### A copied row is never older than a live one

A chunk is read beside the stream, and sent at its marker, without the keys that changed meanwhile. Two watermarks around the query, the usual method, are not enough:

- The slot sends a commit before other sessions see it, for as long as it waits for a synchronous standby. So a chunk counts only if its snapshot sees every transaction sent so far.
- A transaction that wrote to a table before it was published is in neither the slot nor an early chunk. So a copy waits until all transactions from before its start have ended, and so does each new connection.
  The price is that a long writing transaction anywhere in the server delays copies. Live changes go on.

An exported snapshot was rejected because it dies with its connection, and holds back vacuum for the whole copy.

A wrong guess: a bare `search_path` of `pg_catalog` seemed the safe choice. With a `citext` key, `ORDER BY` then used the type's order and `>` that of text, and **2,500 of 5,000 rows were skipped**.
A chunk's transaction now adds the schemas of its index's operators.

### Unchanged large values

| Option | Verdict |
| --- | --- |
| Demand `REPLICA IDENTITY FULL` | Multiplies the log, and a new table would still need a fallback. It is used where it is set. |
| Look the value up, and put it in the change | The value may be from a later commit. |
| Name the column in `unchanged` | Honest, but a table of latest values would lose it, and so would a changed key. |
| Name it, and then reread the row like a chunk | Chosen. |

Updates during a reread are laid over the row that was read, so a busy row gets its turn. Waiting keys are in the checkpoint. Beyond 10,000 in a table, the table is copied instead.

### One remedy for everything that the slot cannot say

A *sweep* says that every row of a table whose latest change is before some position is gone. A TRUNCATE is a sweep at its own position. Every copy ends with a sweep at the position where it began, which removes the rows whose deletes were missed.
A copy thus mends a lost slot, a new key, a renamed column, a changed type, a column added with a default, and a table that left the publication for a while. A column that is dropped, or added without a value, needs none.

The catalog is surveyed every 3 s, and sooner when the stream shows other columns. Changes of a new table before it is found arrive as its copy. Only a superuser could publish it sooner.
A table without a key is never published, since PostgreSQL would then refuse its updates. It fails the check of a new source, and is *suspended* aloud in a running one.

### Noticing a restore

The system id and the timeline show another server and a promotion. A slot ahead of the checkpoint shows one that was made anew, or a restore of the sink.
Files put back from a disk snapshot show neither, once their log has grown past the checkpoint. So the stream starts where the slot is, and must pass the checkpoint's own commit, with the same end and time.

### JSON

`bigint` and `numeric` are strings, unlike Debezium's, because JavaScript and others round large numbers silently. `json` is a string, which keeps its digits and tells its null from NULL. Bytes are Base64, and times are ISO 8601 in UTC.

### Traps in pgjdbc 42.7.13

- By default it confirms positions from keepalives by itself, which puts the slot ahead of the checkpoint.
- It sets the socket's timeout to the status interval and swallows timeouts, with no regard to being in the midst of a message.
- A blocking read hides keepalives and answers one only after the next message. So the loop polls, with a read that waits 1 ms. An idle capture's thread used 4% of a core.

## Checks and figures

Each of these rules was taken out in turn, and a test failed: the barrier, the check of sent transactions, dropping changed keys from a chunk, laying updates over it, comparing the checkpoint's commit, and turning the driver's own confirmation off.
The last survived at first, and got a test of its own. The tests run on PostgreSQL 15. Run once on 18 they all passed, and on 14 all but one, which needs a collation that this build lacked.

These are rough figures, from a crowded machine, into a sink that only counts. They include nothing of Braid.

| Rows of three small columns | Result |
| --- | --- |
| The first copy of 500,000 | 77,000 a second, one run |
| One update of them all, from its commit | 165,000, 247,000 and 225,000 a second |
| Commit to sink, for 2,000 single updates 1 ms apart | p50 0.4 to 1.0 ms, p99 6.6 to 7.1 ms, three runs |

## Limits that stand

These are the limits of 0.7.0. [Following a database through migrations](postgres-migrations.md) has what changed since.

- Each partition of a partitioned table is captured under its own name. `publish_via_partition_root` would hide truncated, attached and dropped partitions. The sink routes them to one table.
- Generated columns are left out. Renaming an enum's label, or altering a composite type, changes values unnoticed, and needs a backfill.
- A disk snapshot from after the last saved checkpoint, but before the last saved change, is not noticed. That gap is about half a second. To close it, have the sink return its highest position, and demand that commit too.
- Every promotion needs a repair, even with the synchronized slots of PostgreSQL 17.
- After a published table loses its key, PostgreSQL refuses its updates until the next survey takes it out of the publication.
- A survey reads the whole catalog, and a checkpoint names every table. Neither was tried with thousands of tables.
- A silent network is noticed by timeouts of 60 s. No test cuts that network or uses TLS.
