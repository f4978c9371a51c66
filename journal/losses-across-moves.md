# Losses across moves

## The problem

About 6 in 1,800 random runs broke a promise, and all but one of those traced had a move and a forced recovery or a restore. Everything that tells
clients of a loss assumed that a recovery cuts the *tail* of a partition's history. A shard that has ended loses its *middle*: the successors still have
what followed, and they have counted what is lost.

## Three rules that were weighed

| Rule | Verdict |
| --- | --- |
| Cut the successors too, so that a loss is a tail again | It needs no other change. But losing the nodes of a shard that ended yesterday would delete a day of acknowledged writes on sound nodes. |
| Treat the shard as trimmed through its end | It gives up what the survivor kept, and all earlier shards. Kafka's offsets were doing this, and blamed retention. |
| **What a successor has inherited stands.** Lost changes keep their numbers, and their latest values. | Chosen. No sound copy is ever deleted. |

## What follows from it

| Fault | Cause | Now |
| --- | --- | --- |
| A writer was not told | It forgot a shard once it had left it, and asked again only if shard numbers went back. | It keeps a point for each shard that it has left (`EarlierWrites`). Its batches name the recovery up to which those are confirmed, and the leader refuses any other. |
| Kafka consumers stalled before a loss | Offsets are counts, and the counts jump where the shard ended. | `Numbering` has the gaps. Positions *before* a gap are raised, so they stay dense, and none changes when retention passes it. A compacted topic serves that stretch from its latest values. |
| Pinned offsets changed | A successor that was recovered before the map had it began its era at a stale stamp. | An era begins no earlier than its shard. |
| A plain producer was told wrong offsets | One base served a whole batch, but after a merge a shard's partitions can be in different eras. | Each change has its own. |
| A move never ended | An emptied shard began anew, and took its inherited stamps for changes of a rival history. | Only its own count. |
| A write was saved twice | A deposed leader's uncommitted tail was kept, though its retry was in the successor. Found by reading. | The tail is kept only if it is of the term in which the shard ended. |
| A forgotten successor could not be salvaged | Nothing looked at replicas that the catalog does not name. | They count as left out (`LostSuccessors`). |
| After a rollback, an old Kafka write followed a newer one | Only the ended shard knew to ask the intake first. | Successors inherit that duty. So the intake need not introduce itself to them before it passes parts on. |
| A dropped table could take writes in a successor | `DropNotes` were not inherited. Found by reading. | They are. |

## Wrong guesses

- **Lowering the positions after a gap** is the obvious way to keep them dense. It needs each partition's gap for ever, also after the shard is retired.
  Putting the gap where the era begins needs no change to `Numbering`, but a second recovery then shifts offsets under an old base.
- **The writer first worked out its shard's beginning from its own map.** After a restore in the middle of a move, the same shard number begins at another stamp, and
  about one run in fifteen then hung. The leader now says it.
- **Dropping every doubtful tail of an ended shard** is simpler, but loses the last write before each quiet spell, since followers hear of a commit late.

## Two failures were the checks'

- A snapshot had a write that the log had lost. The successor had imported it, and it was acknowledged. Importing anew would, if all replicas of the ended shard are lost, delete the only copy of every older value.
  So a team that loads a snapshot can have such a value, and one that reads the log cannot. The manual says so.
- A reader "was not told" had finished before the operator recovered anything, in a stream that had given the shard away. It needed no move.

See [changed tests](changed-tests.md#changed-with-losses-across-moves).

## Retirement

An ended shard stays for ten minutes, and no random run was that long. Idling for so long cost minutes of CPU for each run, so some runs now use 20 s. Their first 300 found:

- Nodes delete a retired shard at different moments, and the other two rebuilt the first, again and again.
- A snapshot that was resumed after its shard had gone hung, where it should expire.
- The writer's five idle minutes were tied to the shard's ten only by two constants. The shard now names its own.

On real processes, an idle table's latest values also kept their ended shard for good, since only a trim released them. The retention's passing does so now.

## Two needless errors without a loss

- A read of a shard's registers shares its entry with writes. If those came after the end, the read got their `MOVED`, and a Kafka consumer stopped for good.
- Another table's trim released an ended shard's latest values if it had no change of that table, and so those of its predecessors. Their snapshots expired.

## What remains

- If the catalog and one giver of a merge are recovered singly, and that giver takes writes before another giver returns, the move waits for an operator.
  Making a recovered shard wait for its neighbours would prevent it, but would keep any single recovery from serving while a neighbour is down.
- Each node keeps a small tombstone for every retired shard that it held.
- A writer remembers 16,384 shards that it has left.
- A recovery of the catalog can turn up successors that are stuck too, and must then be run again.
