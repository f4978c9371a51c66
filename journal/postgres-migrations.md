# Following a database through migrations

## The problem

A source trusted a table unless it saw a migration that it knew. Independent tests found a dozen ways around that, all in plain use. Most were migrations that came and went between two surveys, which are 3 s apart, or a whole pause.
PostgreSQL's stream has no schema changes, and an event trigger needs a superuser.

## Trust only what cannot have changed

A table stays trusted only if its new definition continues the last, and the stream has raised no doubt. Otherwise it gets `suspend` and `define`, and is copied.

| Evidence | Where | Shows |
| --- | --- | --- |
| The key's constraint, the highest column number, the `xmin` of each link to a parent and of each enum label, and the currency | `Table.Stamps` | A key, column, partition or label that has come back |
| The other layouts in which rows were passed on | `Doubts` | A column that was renamed and renamed back |
| The last transaction that wrote to each partition | `Doubts` | Writes of a detached table under its former root's keys |

The `xmin` of the table's or its columns' own rows would be simpler, but grants and defaults move it.

A survey can be older than the rows before its marker, and a commit is sent before it is visible. So a survey reads in one snapshot, and settles only the doubts whose transactions that snapshot sees.
A wrong guess: that a layout longer than the survey's could simply wait for the next survey. After `ADD` and `DROP` of a column it waited for ever.

A renamed label locks no table, so a transaction that was open can bring the old text after the copy has read its row. Dropping such rows would lose changes, and copying twice doubles the cost. The copy instead begins once those transactions have ended.

The stamps and doubts are further JSON fields, which 0.7.0 skips. A table that it stored takes on its first stamps without a copy, so what went wrong before needs one backfill.

## New partitions

| Option | Verdict |
| --- | --- |
| Announce the gap | The fall-back. A queue in daily partitions would lose events every day. |
| `publish_via_partition_root` | Hides truncations of partitions, and whose rows a drop removes. |
| Publish the root, and look up each unknown table | The catalog can answer otherwise after a crash, when the sink has half of the rows. |
| The same, with the answer saved first | Chosen. |

The answer is added to the last saved checkpoint, whose position stays, and is awaited before the first row is passed on or left out. So a replay does the same, also if the partition is gone by then.

The catalog tells the present, and the rows are from the past. A table is adopted only if it has been a partition since the transaction that made it, or no other published root has its columns. One that is gone before the lookup is announced by name.

A published root makes PostgreSQL refuse the updates of any partition without a replica identity. So it is published only while all partitions are selected and sound, and only from cluster version 9, since 0.7.0 would never take it out.
Each partition stays listed too, so taking the root out costs no copy. The price is that a detached partition still sends, so one that was written to just before it left has its whole root copied.

## Writes that fail for being published

`EXPLAIN DELETE` would ask PostgreSQL itself, but needs the right to delete and a lock on each table. A rule over the catalog takes neither, and so runs twice a second. It cannot act before the migration has committed, or while Braid is down.
Setting `REPLICA IDENTITY FULL` on every table would close that window, but alters the user's tables and multiplies their log.

## Cost

Rough figures from a crowded machine, on PostgreSQL 15, into a sink that only counts. The runs alternated.

| | Before | After |
| --- | --- | --- |
| An update of 500,000 rows in two partitions, in thousands a second, nine runs | 274 to 470, median 378 | 150 to 467, median 343 |
| Their first copy, three runs | 153, 158, 177 | 111, 140, 159 |
| The check before each chunk | 0.8 ms | 3.5 ms in those runs, and 1.5 ms once the server could keep its plan |
| A survey of 2,000 partitions, every 3 s | 240 ms | 360 ms |
| The look for broken writes among them, twice a second | | 30 ms |

## What was left

- **`regclass` values** change when their table is renamed. A stamp over all tables' names would copy every table with such a column at each `CREATE TABLE`.
- **New plain tables** have a gap. Only a superuser may publish a schema, and that would break the updates of every table without a key in it.
- **A row of over 8 MiB** still stops all tables until a repair.
