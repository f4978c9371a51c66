# The journal as the history

**Problem.** After [blocks](blocks.md), each of three replicas still wrote a change twice: to its journal, and to its shard's history file.
Three nodes on one disk stopped at 2.1 million writes a second, with the disk syncing all that it could.

## Where a block's one write should go

| Option | For | Against |
| --- | --- | --- |
| Twice, as before | The journal's files are reused, so a sync saves no metadata. Each shard's bytes are in its own files. | Twice the bytes. |
| Direct: straight into each shard's file, and a small record in the journal | Trimming, erasure and moves stay a matter of deleting files. | A sync of a growing file for each busy shard, in every commit. |
| Shared: the journal's segments stay, and history points into them | One write and one sync. | A segment mixes shards that are trimmed at different times, so it needs a cleaner. |

I wanted direct to win, and had designed it down to the offsets, which the leader would have assigned. Then I timed the three with
[a small C program](../experiments/journal-as-history): three processes with twelve shards each, on one disk, one run each.

| | 181 MB/s a node: p50 and p99 of a commit, ms | CPU of a round, ms | Flat out, MB/s a node |
| --- | --- | --- | --- |
| Twice | 2.8, 25.3 | 3.0 | 434 |
| Direct | 5.2, 12.3 | 3.6 | 633 |
| Shared | 3.0, 3.5 | 1.2 | 699 |

A sync of a growing file costs about 0.2 ms of CPU, so twelve of them eat all that the second write had cost. With 55 KB a shard, on a busier
machine, direct took three times the CPU of twice. It was not built into the product. The disk's limit is that last figure, 2.1 GB a second for all three.

## Keeping each shard's files all the same

Copies and repairs work because a history file is a function of the log: every window has the same offset on every replica, and can be replaced in place. An
address in a journal is local, and so is the choice to keep a segment. Windows of varying size would have let one repair overwrite the windows after it.

So the layout stays the same everywhere, and a piece that the journal keeps is simply **not written**: its place is a hole in a sparse file. Addresses have a fixed width. This settles most other questions:

| Question | Answer |
| --- | --- |
| Moving or rebuilding a shard | The sender fills the holes as it reads, and the receiver writes whole windows once. The protocol did not change. |
| Repair | The same. A reader tries the address and then the place, each with the piece's checksum, so mending changes no pointer. |
| Freeing a segment early | Fill its holes, sync, delete it. No index is rewritten, so a crash at any point leaves one sound copy. |
| Knowing what is needed after a start | Each file's trailer has the range of segments that it points into. Nothing is deleted while any file's range is unknown. |
| `retention.size` | A file's size counts its holes, so it means what it meant. Waste in segments counts too, up to the third at which the cleaner starts. |
| A full disk | A growing segment has no room set aside, so it takes a spare file's. Filling holes needs room, so a full disk is freed only by trims. |
| A week of history | A start lists the retired segments but reads none, and replays at most about six kept ones. Each retired one costs a map entry. Not measured at that size. |
| Migration | None. Directories and trailers of the first format are still read, and the open file goes on with new windows. Nothing is rewritten, so no crash can spoil it. |
| Backup | Unchanged, but a copy that does not know sparse files takes twice the room. |

Segments go oldest first, which lets a file describe its loans with two numbers. The price: when a shard moves away, all later history on that node is copied home a quarter of the retention later.
That is the write that was saved, so the worst case is what every case cost before.

Two hazards showed up only in thinking it through. With old segments left under their names, start-up could have fallen back to a complete run from days ago, so
retired segments are renamed. And a replica that has lost its journal takes over its old history files, whose segments nothing has held on to, so a copy no longer trusts an ended file with holes.

## What it gained

Three nodes and one team, on a 32-core machine of their own, alternating, with zstd on both sides. Measured for 10 s and 5 s.

| Writes a second | | Wait p99 of each run, ms | Server cores | GB written |
| --- | --- | --- | --- | --- |
| 3,000,000 | Twice | Fell behind for good; 257; fell behind for good | 10.8 | 13.4 |
| 3,000,000 | Kept | 811; 93; 66 to 181 by the second, but the run was cut off before its report | 10.8 to 11.1 | 6.2 to 6.3 |
| 600,000 | Twice | 28.7, 28.5, 32.8 | 4.0 to 4.3 | 2.3 |
| 600,000 | Kept | 35.3, 44.5, 35.1 | 4.1 to 4.5 | 1.0 to 1.3 |

The machine's host was busy during the run of 811 ms, and during the last that fell behind.

Later, seals that queue up came to share a sync, among other changes. Three more runs of 3,000,000, after the full warm-up, had a p99 of 72 and 135 ms on 9.8 and 10.0 cores, and one of 18 s.
In that one the generator itself was 9 s late and the servers had time to spare; the cause was not found. The aim was 50 ms.

**Wrong guess.** I expected one write to win at every load. At 600,000 it saves no CPU and lengthens the tail, since each commit now syncs a growing file.
So both ways stay, and the journal keeps its segments only from 48 MiB a second, about 800,000 such writes. Those runs had it at 8. Reusing the files of deleted segments might remove that cost, and was not tried.

With values of 1 KB at 1,000,000 a second, the nodes wrote 0.8 GB a second, 40% of the disk's limit, and had a p99 of 0.5 to 2.5 s on 12 cores. The disk is not what holds that back; I did not profile it.

Each replica stores about 65 bytes a change, against 108. Kept segments held another 4 to 11% that history does not need: checkpoints, receipts and raw pieces.

## Each table by itself

A window used to take one form for all its tables, so a quiet table's reader paid for the directory of a busy table's pieces, and lost its blocks by partition. Now each table
gets its own form, and a busy table's list of pieces is a block that others skip. In `BorrowingTest` a quiet table's reader loads under 0.2% of the bytes stored.
A busy partition of a busy shard still costs one piece of each entry. Only regrouping would cure that, which is the second write.

This is also the room for what comes next. A table's bytes can be told apart, and can leave the disk once its file is rewritten without them and the segments are given back. A block names its form and codec,
so a compacted one can be a third form. Nothing in a file depends on the number of shards.

## Not cured: checkpoints and headers list every partition

Both still hold about 10 bytes for each partition ever written. Their cost is [spread out](idle-costs.md), but one of them can be 5 MB. None of these was built:

| Option | What stands in the way |
| --- | --- |
| A base file of all end positions, and only the differences in checkpoints and headers | A shard could not start while that file is damaged, and replication has no way to discard one shard's state. The base itself still grows. |
| The base as a second journal record, written only when it changes | It must still be copied forward at each release, and sent in one message. |
| Headers with only the file's own partitions, and their positions before it | Expiry and Kafka's counts would search forward through up to a week of files for a partition that is seldom written. |

The first, with the base cut into ranges that are rewritten in turn, looks best. It needs a replica that can declare itself empty.
