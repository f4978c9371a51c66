# The journal's files

Every replica of a node writes to one journal, so its commit is on the path of every write. Measurements with small C
programs, made before this project, settled the outline: 48 writers that each sync 12 KB every 5 ms see a p99 of 1.1 ms
on files written in advance, 3.5 ms on growing files, and 23 to 48 ms with a file for each replica. So there is one
journal, and its files are reused. The choices below rest on reasoning and on simulated faults. No alternative was
built then; [copies](copies.md) times direct I/O.

## Telling new records from a file's old ones

| Option | Why not, or why |
| --- | --- |
| Zero a file before reuse | Doubles the bytes written. |
| The segment's number in each record | After damage the numbers are used again. Also, a user's value could pose as a record. |
| A random salt for each use, mixed into each checksum | Chosen. It costs no byte, and reuse needs no rename or folder sync. |

A salt does not cover one case. If a crash tears a record and spares the next, a new record of the same length would
bring that next one back. So start-up zeroes the rest of the last segment, at most 4 MiB. Starting a new segment would
do too, but needs a free file, which a full disk may not have.

## What damage leaves

The first plan was "the records up to the damage". That is wrong once segments are released. The owner copies what it
needs forward, the old files are reused, and then a flipped bit cuts the copies off. What is left is a state that never
existed, such as entries without their checkpoint.

So a release is a record too, and start-up accepts only a run of segments that reaches back to its own last release.
If none does, the journal is empty. Replication already handles an old or empty disk, and needs no third case. The price
is that one flipped bit can cost a node its whole journal, and a copy of each shard's checkpoint from its peers.

`JournalFaultsTest` holds 6,000 restarts to this rule, with crashes in mid-write, flipped bits and deleted files.

## A full disk

Two spare files are kept, so that the journal can report a full disk while it still has room for the checkpoints that
free its old segments. The first version stalled there for good. A release record could overrun its file, and returned
files waited behind the retry of a new one.
