# A commit ends with a tail, so that damage never passes for a clean end

**Problem.** A write was on two disks. After a power cut one was empty, and on the other that write was damaged. The journal took the damage for a torn write, which nobody has relied on, and its replica
vouched for the empty disk. The shard went on without the write, and told nobody. The file `journal.end` shows damage, but it is synced 0.25 s late. [Earlier attempts](bugs/power-cut-hid-damage.md) synced it before each acknowledgement.

**The invariant came first:** with one empty disk and any damage to another, the shard has every acknowledged write or waits. `DamageBesideAnEmptyDiskTest` draws the writes, and one of seven kinds of damage, from a flipped bit to a deleted file.
Before the change 41 of its 150 runs lost an acknowledged write, and now none does. The model (`Search`) has the same event, and finds the loss when the rule is left out.

## Options

A torn last write and a damaged one can be the same bytes. One sync cannot tell them apart, but it can tell both from a clean end.

| Option | Cost | Outcome |
| --- | --- | --- |
| Sync the mark after the records | A second sync for every commit. Tidewell's wait rose by about 1 ms, and slow disks acted as if twice as slow. | Built earlier. It tells torn from damaged, so it needs no new wait for an operator. |
| Write the mark into its own sector of the segment, under the same sync | A second page for each sync, and a new layout. The page holds the header too, or takes 4 KiB of each segment. A deleted or headless file takes its mark with it. | The plan. Not built, since the next row gives the same doubt for less. |
| **End each commit with an empty frame, the tail, and write the next commit over it** | 9 bytes, and one more system call | **Chosen.** |
| Call a write torn only if each sector has exactly its old or its new bytes | Reading what each write replaces, and checksums for each sector | Not built. It would need no new wait, but a zeroed sector of a fresh file would pass as torn. |

A journal that ends at a tail is exactly as some commit left it. Damage cannot make a tail, since the next commit has overwritten it. A journal that ends anywhere else makes its replicas **doubtful**.
They save that, and keep it until they are trusted. A doubtful voter counts as a lost disk only beside a blank one, so a power cut that tears a write on all three needs no operator.

Three details keep the doubt rare and lasting.

- The old tail is overwritten last, by a call of its own. Otherwise a full disk or a killed process would leave a doubt with no power cut. A crash between a segment's end and the next one's first write still does.
- A segment's end is always followed by the next segment's header in the same commit. Before, a purge could leave that header unwritten for as long as nothing was appended.
- A start writes no tail where it found none. So the doubt is there at every start, until the commit that saves it.

## What a commit costs

From `experiments/journal-commit/run`: 2,000 commits in a row on a virtual disk, five runs of each build in turn. These are microseconds from the append until the loop hears of the sync, as the range over the five runs.

| Commit | 0.6.1, p10 | With tails, p10 | Two syncs, p10 | 0.6.1, median | With tails, median | Two syncs, median |
| --- | --- | --- | --- | --- | --- | --- |
| 300 bytes | 86 to 91 | 88 to 93 | 146 to 150 | 134 to 433 | 175 to 342 | 216 to 241 |
| 30,000 bytes | 110 to 115 | 116 to 121 | 149 to 179 | 137 to 234 | 140 to 179 | 208 to 227 |

The machine was saturated by other work, so the medians are mostly noise, and every build had a p99 of 4 to 18 ms. By the quickest tenth, the tail costs about 2 to 6 µs. A second sync costs about 60 µs on this disk, and a whole sync on any other.

## What it costs in service

A torn write beside an empty disk now waits for a forced recovery, unless the third voter still leads. Before, it healed by itself. The recovery then loses nothing, but clients are told that it may have.
The replication's random runs met this in 3 of 1,500 seeds. They now force that recovery, and still demand every committed entry. The whole cluster's runs put an old copy of the lost disk back instead (`DiskReturner`), since their Kafka teams accept no recovery.
No fault was taken out of either.

## What stayed, until [the second sync](second-sync.md)

- `journal.end` and its worker stay, though the plan was to delete the worker. Without it, two *damaged* disks would go unseen for as long as the kernel keeps the mark unwritten, where now that is 0.25 s. So this change adds code.
- Two disks that are both damaged within their last 0.25 s before a power cut are only doubtful, and the shard goes on. A disk that silently returns a sector's earlier content looks like an old disk.
- The first start after an upgrade cannot judge the end of an earlier release's journal. It writes the tail.

## On real nodes

Three nodes took a write with one of them down. The other two were killed, one's folder was deleted, and on the other the write was damaged and `journal.end` was put back, as a power cut leaves it.
Release 0.6.1 became healthy without the write. The new build waited, named both nodes, and was healthy after `cluster recover`. With only the damage, or only the empty folder, it healed by itself and had the write. Each was run once.

The first script showed 0.6.1 waiting too. It had damaged an earlier record that contained the same key, which the mark covered.
