# Making a block once

**Problem.** At 600,000 writes a second on three nodes, a write cost about 7.9 µs of server CPU on 8cb17c9, against 0.9 of unavoidable work.
The same bytes were handled again and again. Each of three replicas dropped repeats, grouped by partition and copied every change into an
arena. Each regrouped and compressed the window for its history. The merger copied the changes once more, and compressed them a fourth time.
All but the compression ran on a node's one loop.

## The design

The leader does the work once. It drops repeats, sorts by partition, cuts the block into *pieces* of about 16 KiB at most, and compresses them, on
a pool of threads if the block is large. A piece has one stamp and neighbouring partitions of one table, so no other piece's change sorts
between two of its own. Sorting pieces therefore merges streams, and a piece goes unchanged into the journal, the history and the pages.

| Question | Options | Choice |
| --- | --- | --- |
| Who numbers the changes? | The leader, in the compressed bytes, as first planned. Or every replica when it applies the entry, from an index beside the body. | The replicas. A leader that numbers ahead must undo it when an entry is lost, and a slip there is a wrong sequence number. The index costs a step for each run, not for each change. |
| Who drops repeats? | Every replica, which would have to cut changes out of a compressed body. Or the leader, which must foresee what its unapplied entries will save. | The leader. It answers from the applied state alone, so a deposed one gives no false answer. |
| How does readiness choose among compressed bytes? | Send whole blocks and filter at the reader. Or cut pieces where the watches' ranges end. | Cut. Readiness names the partitions, and they name the pieces. A reader that wants part of a piece has it expanded. |
| Small blocks, as on 48 nodes | Compress them too, badly. Or leave pieces under 4 KiB raw. | Leave them. A page compresses its raw pieces together, and a window of mostly raw pieces is regrouped by partition as before. History and pages stay as small as they were. |
| Stored data | A new format with a migration. Or a second kind of window in the same files. | The second kind. Nothing is rewritten, so no crash can spoil an upgrade. |

Only the chosen options were built.

## What it gained

Three nodes, one team, 600,000 writes a second, alternating on an idle machine. The commit is 0068e91, by itself.

| | Server cores of each run | Wait p99 of each run, ms |
| --- | --- | --- |
| Before | 5.11, 4.67, 4.23 | 48.9, 52.5, 50.2 |
| After | 2.52, 2.61, 3.53 | 39.4, 41.0, 28.5 |

That is 4.4 µs a write at the median, against 7.8. The aim was 2.5. At 1.5 million a second, on a busy machine, a write took about 3 µs:

| Threads | Share |
| --- | --- |
| The loop | 35% |
| Sorting and compressing | 18% |
| Writing history | 15% |
| Sockets | 14% |
| Writing the journal | 7% |

**What it costs.** A window that is stored as it was logged has a partition's changes in many pieces. A history read of one busy partition
then expands about a quarter of its shard's bytes, against 1.6% of a regrouped window. That is computed from the sizes, not measured.

## With the other changes of 0.4.0

Three alternating runs each on an idle machine, each commit with its own benchmark tool. The new [tick](batch-interval.md) spends some of the
saved CPU on a shorter wait. The first three rows are from 86828c4 or just after, and the others from 226a62a, before the tick's last tuning.

| Work | p99 on 8cb17c9, ms | Now | Server cores on 8cb17c9 | Now |
| --- | --- | --- | --- | --- |
| Tidewell, 48 nodes | 37.6, 36.4, 34.6 | 35.8, 35.8, 34.8 | 6.34, 5.53, 4.89 | 5.58, 5.55, 5.14 |
| Tidewell, 3 nodes | 39.2, 36.1, 37.1 | 24.4, 23.3, 21.6 | 2.78, 2.19, 2.27 | 2.89, 2.75, 2.57 |
| 600,000 a second, one team | 38.4, 36.4, 34.0 | 26.0, 24.3, 23.6 | 5.92, 5.36, 5.24 | 3.86, 3.35, 3.53 |
| One hot key | 36, 35, 35 | 14, 13, 15 | 1.9, 1.6, 1.6 | 2.2, 2.0, 2.2 |
| Every partition busy | 44, 45, 45 | 27, 30, 30 | 2.8, 2.7, 2.7 | 2.5, 2.5, 2.8 |
| Large values | 36, 39, 37 | 22, 20, 25 | 2.2, 2.3, 2.1 | 2.6, 2.5, 2.7 |
| Huge values | 79, 62, 61 | 35, 31, 41 | 1.6, 1.6, 1.4 | 1.1, 1.1, 1.1 |
| Many writers | 46, 46, 46 | **51, 48, 52** | 3.6, 3.7, 3.7 | 3.2, 3.1, 3.4 |
| The first 6 s after a cold start | 176, 209, 177 | **246, 260, 350** | 4.6, 4.3, 4.4 | **7.6, 7.4, 7.9** |

## LZ4 or zstd

`workloads/capacity.json`, alternating on an idle machine whose disk synced 1.6 GB a second (465 MB in one probe). 

| Writes a second | Codec | Wait p99 of each run, ms | Server cores | GB written in 6 s |
| --- | --- | --- | --- | --- |
| 2,100,000 | LZ4 | 1,515, 1,417, and one run that did not finish in time | 7.4 to 8.4 | 9.4 to 9.7 |
| 2,100,000 | zstd, level 1 | 165, 170, 119 | 6.9 to 8.1 | 6.3 to 6.4 |
| 3,000,000 | LZ4 | None of three finished in time | | |
| 3,000,000 | zstd, level 1 | 7,864, 1,909, 3,097 | | |

**Wrong guess.** I expected the loop to be the next limit. It is the disk: every change is written twice on each of three nodes, to the journal
and to the history, and here they share one disk. 9.5 GB in 6 s is what it can sync.

zstd wins this test, since it writes a third less. LZ4 stays for now, because zstd would put a native library into every Java client, which
fails where the temporary folder is `noexec`. Its cost to sixty teams of readers was not measured. Making the journal the history would halve the
bytes with either codec, so that comes first, and the codec should be chosen again after it. [Both](journal-as-history.md) have been [done](codec.md) since.
