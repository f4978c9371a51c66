# Erasing a key

## The problem

A customer could not be erased. A delete left every earlier value readable for a retention, and a delete from Debezium saved the row once more.
Pinned tables took no delete from the command at all. Nothing said when a value had left the disks. ([Erasing what has expired](erasure.md) is about retention.)

## The rule

A register in a shard's log says: *each change of this key up to this stamp is a delete without headers*. Reads apply it. Each replica rewrites its own files
by the same function, so they come out alike. No file format changed: a rewritten window is an ordinary one, and an erased change is an ordinary delete.

The other options were given up on paper, so they have no figures.

| Option | Why it lost |
| --- | --- |
| Leave the changes out | Sequence numbers are dense, and Kafka's offsets count changes. |
| Overwrite the value in place | It is inside a compressed block, and a crash would leave damage on all replicas at once. |
| A key of encryption for each key | Every table would pay on the hot path, and the keys would need erasing in turn. |
| A new flag for "erased" | Old readers skip unknown flags, and would see a delete anyway. Kafka has no place for it. |
| Save a delete as well | A pinned table's key has no known partition, and a table with a named writer would get a second one. The manual has the user do it. |

## Which changes: a plan, and then the erasure

The first idea was "every change before the entry". A repeat or a late copy of the request would then take a later write. A ticket in the register stops that
in one shard, but a successor would have to inherit it, and a merge cannot tell that one of its predecessors lacked it.
So the client first gets each shard's end, and then asks for exactly that much. Such a request can come any number of times, at any time.

| Case | Rule |
| --- | --- |
| Ended shards | Each one in the map that had the key's slot gets the note. A pinned table's key may be in any partition. |
| A shard ends between the plan and the note | The plan is refused, and the library makes a new one. Rows that a successor imports have the stamp of the move, so it could not tell later which were erased. |
| A shard ends after the note | Its exports apply the note, so the successor needs none. |
| A recovery or a restore before the end | The erasure is *interrupted*, and must be repeated. To note it again by itself could take new writes, which may have old stamps. |
| The request fails half way | Some shards have the note, and the catalog has no record. So nothing is ever called erased that is not. |

The note and the catalog have half of the key's SHA-256, and not the key. The note goes with the last file that it concerns, since a replica may come back on an old disk.

## Where a value is, and how it leaves

| Place | How |
| --- | --- |
| Ended history files | `HistoryEraser` reads the key's partition, and has `FileRewriter` replace a file that has a value. Only checkpointed files count, as a replay would write the old windows again. |
| The open file | The leader ends it. |
| Latest values | A file is named by the entry that announced it. One that is older than the note is merged again. |
| The journal, and spare checkpoints | Every shard checkpoints, and then every node purges. |
| Kept segments | All are copied home and deleted. That is the second write which they had saved. |
| Kafka intakes | They first give up the parts that the shards have saved, and are among the shards that checkpoint. |
| Raft's entries before the checkpoint, in memory | They are dropped before the end, or a new replica could be sent them and write them again. |
| Pages of mergers, relays and Kafka's cache | They are dropped at the start, and in each of the last three rounds: one layer can refill from the next. |

Replicas store nothing about their progress. After a start they look through the concerned partitions again, and so they do for a file that got a part from
another replica. That is why crashes, refills, repairs and old disks need no case of their own.

## Saying when

One round of "are you clean?" is not enough: a node that was asked first may then copy from one that is cleaned before it is asked.
So each answer has a number that changes with every start, new replica and copied part, and the catalog's leader needs four clean rounds with the same numbers.
It asks all members, not only the replicas, since a former replica's journal may have the value. A node that is down therefore holds up the end until it is back or removed.

To checkpoint only the key's shards and their intakes would spare a large cluster some purges. The blunt rule needs no list that could be wrong, and erasures share one cleanup in 15 s.

## What was wrong at first

- **An erasure never ended under a short retention** (seed 5910006 with `-Dbraid.erasures=true`; 5910035 had the same symptom). The journal was asked in each round whether it was at rest, and
  retention's own purges made it say no about every third time. A node now believes the first yes.
- Seed 5910036 waited for a destroyed node, which is right. The simulated operator now removes it.

## What is left

- An erasure in a table that keeps its latest values rewrites all of that table's files in the shard, at most a quarter of the time. A history file is rewritten whole.
- Each cleanup ends the open file of the shards that it concerns, and such small files are never merged.
- A shard without a majority holds up all cleanups, whichever keys they are for.
- The preview does not count the key's values, so a mistyped key is "erased" like any other.
- The random runs erase in a hashed table, through the library. Pinned tables and intakes have scenarios only.
