# Clients across moves

## The problem

A shard that ends refuses later writes with `MOVED`, and other shards go on with its slots. Every writer must then get its refused writes to the
successors once and in order, and Kafka's offsets must go on counting. The set-aside commit 27879dc0 did that, but three mechanisms were built after it
on the assumption that shards are fixed: the intake's reservations, the ends that Kafka consumers ask of each shard, and the points in an HTTP writer's id.

## Reservations

An intake reserves a round's keys in each shard before it commits the round. Once a reservation is overdue, other writers of those keys wait for the part.

| Design | Verdict |
| --- | --- |
| Successors inherit the reservations, and the intake deals refused parts out again (the plan) | Rejected by reading. Two intakes' parts go in the order of their reservations' stamps in the shard. A merge brings stamps from two logs. Joined by the lowest or the highest stamp, the order depends on clocks: if A is reserved only where the clock is ahead, a B that began after A was given up can come first. Kept apart, A before B in one giver and B before A in the other is a deadlock. |
| **A shard ends only once no part is owed to it** | Chosen. Its leader refuses new reservations, waits until the old ones are spent or released, and proposes the end in the same term. Nothing is stored for it, no part is ever divided again, and a part that gets `MOVED` is a loss like any other. |

What follows from that:

- A refused plan is given up whole. In a merge, one giver may be waiting for the reservation of a plan that the other has refused.
- After 2.5 s of refusals the plan goes on without that shard, so a stuck move holds up only the batches that need it.
- A shard that got only records without keys had no reservation. It now gets one with a hash that no key has.
- The price: a decided move waits for an intake that is down, if that owed a part at that moment. A move is refused while a reservation is overdue.

`partitioner/` needs nothing: it lies in a founding shard, and those stay.

## Ends

A frontend asks each shard for the partitions that have changed. It now asks the open ones, whose counts go on from their predecessors'.
Ended shards are not asked, so their trims are not heard of. While a partition has one, its start is looked up every 10 s, as before that notice existed.

## An HTTP writer's points

The id has a point for each shard, which that shard checks. A successor cannot, so the frontend asks the ended shard before the writer's first write
to each successor, and asks about any shard that its map lacks. Without the second, disks that were rolled back to before a move would take the next request without a word.

## Checks that were relaxed

Each applies only once a shard has ended in the run (`ClientHistory.hasMoves`), or only to a shard that has ended.

| Check | Change | Argument |
| --- | --- | --- |
| `ClientHistory`, dense sequence numbers | A lost write of an ended, recovered shard may leave a gap. | Its successors have counted it, and their numbers stand. One gap for each such write at most. |
| `ShortLivedTables`, `ReusedTable`: dense sequence numbers | A gap is allowed between two changes if a recovered or restored shard with that slot ended between them. | The same. These writes are not in the history, so the size of the gap is not checked. |
| `PartitionReading`, `KafkaGroupLog`: dense offsets | Offsets may skip, in all by no more than those writes. | Offsets are sums of sequence numbers. |
| `AcknowledgedOffsets` | A write that was sent before an ended shard with its slot was recovered may change its offset. | That recovery begins an era for the whole Kafka partition, as that of any other shard of it does. |
| `Loss`, `WriterReports`, `TeamLosses`: when a loss counts | A write to a successor follows a loss in its predecessor only if it was sent after that recovery was answered. | Until then nothing is lost, and the successor must serve. In the same shard the rule is as before. |
| `Loss`: where a writer is told | In any shard that has the lost write's slot, or had it. | The shard that lost it takes no more writes. Stricter too: the word is now owed in the successors. |
| `Veterans`: told in vain | The library may be told once in each open shard for each overlapping shard that lost a write of its own, left one in doubt, or is gone. | It keeps one point for a shard, not for a slot, so it cannot tell which successor the lost write belongs to. |
| `Reading`, a start from the earliest | In an ended shard the start is one point for each partition, not for the shard. | It leaves out a partition whose later changes a successor has trimmed, or the reader would get a gap. No gap may follow a delivery in a partition. |
| `SimCopier` | A named writer may get `WRITER_FORGOTTEN` without a loss. | A successor has no claim. Every change must still be saved once and in order. |
| `CopiedSource` | The last changes are written once the last reader has passed the moves. | Passing them can take longer than a retention of 1 s (seed 5070), and the reader is then rightly told that it has expired. |
| `DisturbedRecovery` | The operator repeats the recovery while lost successors turn up. No founding shard may be among them. | A recovered catalog learns of them only from the shards. |

A second reader found no check looser without moves, and two faults with them, which were [mended later](losses-and-retired-shards.md).

## What the random runs found

| Seeds | Fault | Cause | Now |
| --- | --- | --- | --- |
| 115, 265, 275, 5145 | A Kafka producer that began after the last loss was ended. | Nodes that a recovery had left out returned with a successor that the catalog never had. It elected a leader, which told the catalog of the recoveries of its own abandoned history. | A successor that the catalog lacks reports none, whether or not it had begun. |
| 420 | A reader never got its `CURSOR_EXPIRED`. | At a shard's end a flow has no epoch, so the leaders are asked. The flow passed an empty stretch and failed before they answered, and the next flow asked again, for ever. | The late answer serves for the next flow. |
| 692 | The controller never came to rest. | The evening out of shards and the repair of replicas undid each other. | Mended in the controller. |
| 5382 | An idle stream's cursor expired in vain. | A successor that had trimmed only another table kept a note of inherited changes. The pruner passed it over, so the note fell behind the layouts and became a floor for all streams. | The pruner asks every successor (`PruningAcrossMovesTest`). |
| 5475 | One replica never erased a table's expired or dropped changes. **This needs no move.** | While it copied a checkpoint, its own log sealed a window of a file that the copy had ended. The inventory then took the file for unended until a restart, and only ended files are rewritten. | Such files are read anew when the checkpoint is installed (`DamageTest`). |
| 725 | A kafka-go member with a session of 2 s was expelled again and again. No answer was wrong. | The check of its eight offsets took longer than its session, on a slow network. Ended shards add round trips to each lookup. | The simulated member [was wrong](losses-and-retired-shards.md#seeds). |

## On real nodes

All on one machine with a load of 100 to 170, so the waits say little.

- `workloads/reshuffles/grow-and-drain.json` grows from 3 to 6 nodes and removes the founders, at 5,000 writes a second. In its first run the live readers were
  stranded: they knew only the founders. Now a node that is drained has its readers find their relays anew, which also tells them the new addresses. It does so with moves off too.
  In the second run all 2,124,005 deliveries were right. The longest wait of a live reader was 2.9 s.
- 22 random splits, merges and moves from the command line, under kcat (idempotent, plain, and to a pinned table) and an HTTP writer that sent each numbered request twice.
  All 275,600 records came once and in order, and no client saw an error. Offsets were dense, and the same for a live group and a late reader.
  The hashed table's were also the same after a restart with the switch off.

## Left out of 27879dc0

The intake's one-commit path, and the pushing of new addresses to clients.
