# Moving partitions between logs

## The problem

A cluster's shards were fixed when it formed. Twelve leave nothing for a 37th node, and a new node copied history before it helped. Both need one
operation: a range of partitions passes to another log at a stamp, and no history is copied. It was first built in 27879dc0, which was set aside
with four possible wrong answers, each from a move together with a loss. This is its port, behind `cluster.moves`.
[Clients across moves](clients-across-moves.md) has the writers' side.

## Two designs

**Logs that end.** A shard has one range of slots for life. A move ends some adjacent shards and begins new ones over the same slots.

**Shared logs.** A few logs last for good, and fixed slots pass from one to another, and perhaps back.

[`model.py`](../experiments/moves/README.md) visits every state of both, for three changes, one reader and up to two moves. Any message may be lost, late
or repeated, the controller may crash at every step, and a forced recovery may cut any tail off any log or the catalog. The figures are from 27879dc0.

| | One recovery | Two recoveries |
| --- | --- | --- |
| Logs that end, a split | 7,704 states, sound | 71,477: a successor is given up if the catalog and its giver both lose the move |
| Logs that end, a merge | 39,073, sound | 443,898: can stall |
| Shared logs, there and back | 147,538, sound | 2,958,165: both of those, and **a write saved twice** |

A spike found shared logs two to three times cheaper for a small shift: 3 ms against 7 for 40,000 written partitions. Logs that end were chosen all
the same, because nothing about a shard ever changes but its end:

- A retry sends the same bytes to the same shard until it hears "saved" or `MOVED`.
- A successor starts as a shard that has trimmed everything. Sequence numbers, counts, expiry and the files' format needed no change.
- An ended shard answers for its own history, sessions and epochs, and goes whole when retention has emptied it.

| Rule | In the model without it |
| --- | --- |
| An ended shard answers a repeat before it says `MOVED` | Saved twice |
| A successor begins above every predecessor's end | Lost |
| An ended shard lets no merger pass its end | Skipped |
| A shard that is recovered during its move serves nobody until it has ended | Skipped |
| An ended shard tells a catalog that has lost the move | Lost |
| A lost end is put back at the stamp that a successor knows | Lost, with two recoveries |

## A loss in a shard that has ended

Everything that tells clients of a loss assumed that a recovery cuts the *tail* of a partition. An ended shard loses its *middle*.

| Rule | Verdict |
| --- | --- |
| Cut the successors too | Losing the nodes of a shard that ended yesterday would delete a day of acknowledged writes on sound nodes. |
| Treat the shard as trimmed through its end | It gives up what the survivor kept, and all earlier shards. |
| **What a successor has inherited stands.** Lost changes keep their numbers. | Chosen. No sound copy is ever deleted, and the sequence numbers have a gap. |

A survivor's doubtful tail is kept only if it is of the term in which the shard ended. An older one may have been retried in a successor.
No move is planned during a forced recovery, nor after a loss of the catalog until every node has said which shard numbers it has used.

Kafka offsets skip the lost changes, and only the ended shard knows how many they were. A shard that was recovered empty was retired ten minutes later, since nothing was left in it. Its lost changes
then counted as trimmed, among other shards' kept ones, whose offsets shifted or were refused (`RetiredLossTest`). The first fix kept only shards that were recovered since their move. The first random runs with a loss and a retirement then found that *any* empty shard is evidence:
a cursor's epoch is a sum over its shards, so once one of them was retired, a cursor from disks that had been rolled back without a word was accepted. So there is one rule. A shard stays until retention has passed
its end in every shard. Keeping the evidence in the catalog instead would take each retired shard's terms, and a count for each partition, since a feed that is made later has offsets too.
The price is that one table with a long retention keeps all ended shards for that long. It nearly did before, since a shard goes only after its predecessors, and merges join the lines.

## What the rest does with ended shards

| Mechanism | Decision |
| --- | --- |
| `ShardCloser`, `EndCloser` | They close the open shards. The successors of a silent shard count as silent. |
| Sessions, fences, `DropNotes`, named writers' marks, trims | A successor inherits them with the partitions' ends, in one entry. |
| Groups, skips, declared starts, partitioners, intakes | They stay in the founding shards, which are never retired. |
| Restores | Every replica is asked, ended or not. `FolderMarks` needed no change. |
| Salvage | It reads a successor's first entry, and leaves out changes that came after an end. Successors that a recovered catalog lacks count as left out (`LostSuccessors`). |
| Dates | A page has them by range of slots, and no longer by shard. |
| The index of idle partitions | Not ported. The ends travel in 4 MiB, which is about 400,000 written partitions for each successor. A larger move is refused, and a drain copies that shard. |

## Faults found in the port

The first five were in 27879dc0 too, and were found by reading.

| Fault | Cause | Now |
| --- | --- | --- |
| A reader from the earliest skipped changes without a word | A successor's start covered what it had inherited, once its predecessor was retired. | The catalog notes when the predecessor was found empty (`Emptied`). An older reader gets `CURSOR_EXPIRED`. |
| Such a reader lacked whole partitions | A trim in a successor overtook its start, and that looked like a trim before the start. | `CURSOR_EXPIRED`. |
| A successor could inherit too little | A deposed leader took the end from the map, before its log had it. | Only a log with the end gives a bequest. |
| Ends of a table were not passed on | The catalog had dropped the table, and a recovery undid that. | Ends of unknown tables go to every successor. |
| Salvage misread a successor's log | It knew neither the first entry nor void changes. | See above. |
| Founding shards were taken for lost successors | The catalog was recovered from before the cluster formed. | They never are. |
| Kafka consumers stalled | The recovery of a successor put all groups in doubt, though it holds none. | Only that of a founding shard does. |
| Seed 692: 80 moves a minute | The spread moved a shard, and the repair copied it elsewhere. | Only founding shards are spread by copying. |
| Seed 1054: a writer was not told | It took `MOVED` as proof that the shard had its writes. The disks were rolled back between that answer and the new map. | It asks the ended shard once more, after it has opened the successor. That costs a move one round trip. |
| Seed 1395: a new Kafka producer was ended | Left-out nodes returned with a successor that had never begun, and it reported recoveries of the history that was given up. | Any successor that the catalog lacks reports none. |
| An HTTP writer was not told | After a rollback that nobody names, a shard's number is used again for other slots. | A point from before its shard began is checked. |

The HTTP fault was a wrong guess at seed 1054, whose writer was the library's. It turned out to be real as well.

Seeds 1164 and 1438 were the check's. With a retention of 1 s, a new reader needed longer than that for many generations of shards, and was rightly told `CURSOR_EXPIRED`.
In runs with moves and trims, `CopiedSource`'s last reader now starts at the latest. It must still read all the last changes, whose sequence numbers vouch for the rest.

## What remains

- Nothing moves by load. The cluster evens out the number of shards, and merges only on an order.
- A merger opens all its subscriptions anew at each end, and from the earliest each ended shard asks all its successors. Nothing above a few dozen ended shards was run.
- Groups and Kafka's intakes spread over no more leaders than there are founding shards.
- If the catalog and one giver of a merge are recovered singly, and that giver takes writes before another returns, the move waits for an operator.
- A recovery of the catalog can turn up successors that are stuck too, and must then be run again.
- Once its predecessors are retired, a successor cannot tell which streams had the changes that it inherited. If old layouts are then dropped, an idle stream's reader
  can be told of removed changes in vain. Nothing is skipped. Seed 1510028 of 2f8519b1, with `-Dbraid.moves=true`, fails on this, and the check was left as it is.
- [Losses with retired shards](losses-and-retired-shards.md) has what the random runs found once they had both.
