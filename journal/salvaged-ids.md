# A salvaged change carries its id

**The problem.** A `put` of a salvage could not tell its own earlier saves from other writers' changes, so it matched values, and asked for a stamp with `--resume`.
Four fixes later it still saved lines without a key twice, overwrote another writer's equal value, and repeated a changed key's lines. It also ordered the two histories by their
stamps, so under a fast clock `--outdated skip` dropped acknowledged changes. `InterruptedSalvageTest` had the first three as expected failures.

**The decision.** Each change is saved with the header `braid.salvaged`, which has its shard, term id, stamp, partition and sequence. The table then says exactly which lines it has,
from any folder, and running the command again is the resume. The header had [lost earlier](bugs/repeated-put-skipped-salvaged-changes.md) because the changes would no longer be as they were.
That is a smaller cost than a guess.

Every other change of a salvaged key is in one of three parts of its shard's log. No stamp of one history is compared with one of the other.

| The change is | So it is | The operator says |
| --- | --- | --- |
| Up to the point where the histories parted, or where a later recovery cut the log | Older | Nothing |
| After the first entry of the shard's present era | Newer | `--outdated` |
| Between the two, from another salvage, or perhaps expired | Of unknown order | `--doubtful` |

The node gives both stamps (`RecoveredSpans`). So a salvage from before a later recovery is no longer refused.

| Option that lost (none was built) | Why |
| --- | --- |
| Call every change without an id newer, with one option | That was the plan. But the survivor's uncommitted write has no id either, so `skip` would again drop the acknowledged changes after it. |
| Call the middle part older | After a second recovery it holds the acknowledged writes of a whole era. |
| Refuse for good once the span has expired | A salvage that is older than the retention could never be saved. |
| Trust the id alone | A program that copies headers from one change to the next would hide a lost change. So the key and the value must agree too. |
| Wait 32 s, the longest life of a write, for a killed put | Every put would pay for a slow link. It waits 1 s, and reports a line that it then finds twice. |

**What failed.** The first version kept one state for each key. In a pinned table a key can lie in two partitions, which are saved side by side, and the last check took that for a key that was set back.
`SalvageCommandTest` met the race. The state is now for each key and partition.

**Cost.** A second of waiting, a second read of what was saved, and about 50 bytes a change. A pipe is refused, also with `--outdated save`.

**Left.** Braid has no conditional write, so a write between the comparison and the saving is still replaced. `put` now fails and names those keys, and does so on every run until they are written again.
A write that was retried across the recovery is in both histories under two ids.

**Tests.** `InterruptedSalvageTest` interrupts a seeded file of two values and thirty keys, beside a writer of the same values, and expects the table exactly. `DoubtfulSalvageTest` has a real recovery.

On three real nodes a forced recovery lost 200,000 changes of uneven keys, a ninth of them without a key. Their `put` was killed six times while it saved. The seventh run left each of the 195,643
wanted changes in the table once and in order, and an eighth saved nothing (1 run).

## The first break, and not the last

`put --doubtful save` set keys back in two cases: after a second recovery, and after a move. Both had one cause. A change counted as newer only if it followed the *last* recovery of any shard with its slots.
It is newer from the *first* break after the line's log: a later era of that shard, a restore that the log's node had not heard of, or the shard's end. So a shard now keeps the start of every era (`LoggedEras`),
and a line names the era in which its log ended. The bounds belong to a line and no longer to a key, since one file can have a key in a shard and in its successor. The header has the era too, so a change that
was salvaged from a later era or from a successor is newer as well.

| Option that lost (none was built) | Why |
| --- | --- |
| The lower of the last recovery and the shard's end | It mends the move only. |
| The first break above the point where the histories parted | With `--all` that point is unknown, and an era that both histories share would pass for the break. |

`salvage --all` could not tell lost lines from expired ones. The shard can: it keeps the ids of its last 4,096 terms through any trim, and a line is in its log if the line's term is, up to that stamp.
The line also names its table's id, or a put into another table would leave out all that the first one had. `SalvageOrderTest` has all three cases, and each failed before.

**Left.** The lines of a retired shard, or from before terms had ids, cannot be proven shared, and stay doubtful. If the catalog has lost the log's shard or its last recovery, the last break counts as before.
An era from before an upgrade from 0.6.1 is known only if it was the last.
