# Named writers

## The problem

A session saves each batch once, but ends with its process. A program that copies a database's log or an outbox starts again at a
checkpoint, and so repeats changes, and a paused copy of it can write behind its successor. [The capture](postgres-capture.md) needs both gone.

## The design

Opening a name *claims* it in every shard and reads each shard's *mark*, its highest position. The client leaves out what the marks cover. Each batch
carries a span (name, epoch, after, through), and a shard saves it only if the epoch is the claimed one and `after` is its mark. The block moves the mark.
All of it is in registers, so retention, restarts and copies of replicas needed no code. An ordinary batch has one more byte, and costs a few null checks. That was not timed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who drops a repeat? | The client, held to it by the shard's comparison | The leader: a position on the wire for each change, and batches that are saved in part |
| When is a shard fenced? | All, before the opening returns | At the first write: an old writer could go on in the others |
| Where do epochs come from? | The home shard's stamps. The client bids one, so a late copy of its request fences nobody. | A counter, which goes back with a restore or a drop |
| How is a loss told? | A checksum of the catalog's recoveries, stored with the checkpoint. Any loss ends every claim. | Each shard's position in each checkpoint: exact, but large, and blind to a lost checkpoint |
| Moves | A mark has its shard's slots, and successors copy the marks of all their predecessors. They [later got the claim too](seeds-with-moves.md#named-writers). | One highest position, which drops unsaved changes of the slower half of a merge |
| HTTP | No state: read the marks, send the rest, save a checkpoint. `after` must be checkpointed. | The library for each request, whose new sessions would push out other writers' |

A mark goes back only with its shard's changes. So after a loss, sending the source again fills exactly the gaps.

## Checks

In `RivalWriters` a partition's n-th change must be the source's n-th for that partition. So one delivery vouches for all before it, trimmed or not.

| Rule taken out | A seed that fails | With |
| --- | --- | --- |
| A shard refuses an older epoch | 3 | A refusal without cause |
| The client drops what is saved | 1 | The same |
| The block moves the mark | 3 | The same |
| A claim waits for earlier batches | 3 | The same |
| No write passes one whose table is being looked up | 1 | The same |
| A batch begins at the mark | 3 | A position out of place |
| A checkpoint waits for earlier writes | 1 | The same |
| A loss is told | 30 | The same |
| A lost checkpoint is noticed | 10 | The same |
| Epochs are stamps | 4 | An epoch that went back |
| A loss ends every claim | None of 100 | `NamedWritersTest` fails |

Wrong guesses:

- The checker threw inside a reader's callback, which the library only logs. Two mutants failed by a timeout instead, and that gave it away.
- Without the comparison of marks, 100 seeds passed. It matters only when two copies of an HTTP request overlap, so the run now sends some twice.
- The first runs kept up their load while waiting for replicas. With syncs of 40 ms and windows of 600 bytes, a follower then copied checkpoints for a whole minute (seeds 6 and 11, later 30).
  The load now ends, as in the main run. That the disk was simply too slow is likely, but was not measured.
- Checkpoints were first ordered by position. One that was made before any change kept the old position, and then outranked those of a writer that started over.

## Two losses that an independent test found

Both acknowledged a change that was never saved, as a repeat.

**A table's name was used again.** A write to a dropped table failed, and later positions were saved in other shards. The new table put the key into one of those, whose mark had passed it.

| Option | Verdict |
| --- | --- |
| A mark for each table | Not built. It would save the change, but a batch below the shard's mark cannot be chained by position, and the marks would grow with names times tables. |
| A mark holds the highest table id under it, and a change of a newer table that it covers is refused | Not enough alone: a writer that still knows the old table can raise that id through a third table. |
| **The same, and any drop ends every claim** | Chosen. A name is used again only after every shard has the drop, so no epoch knows two tables of one name. The price is that a drop makes all named writers open again. |

**Over HTTP, `after` was compared with the checkpoint of a lost history.** So a second request could overtake the first, whose changes were then dropped. Until a checkpoint ends the lost history, only a request with an empty `after` is taken.

## What remains

- A rollback that nobody names goes unnoticed if it takes acknowledged changes but no checkpoint, and the writer sends that shard nothing more before its next checkpoint.
- An opening costs two entries in every shard, and an HTTP request one more in each shard that it touches. Neither was timed.
