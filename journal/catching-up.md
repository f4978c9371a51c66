# Catching up

## The pace

**Problem.** History was read at a fixed rate for each node. That held a team back on an idle node, and did not protect live readers on a busy one.

| What could set the pace | Verdict |
| --- | --- |
| How late the loop's timers are | Not built. It sees neither the disk nor the network. |
| The wait that readers measure | Not built. It needs their clocks and a message, and one slow reader would stop everybody's catching up. |
| How long after its tick an entry is applied on this node | Chosen. The loop, the disk and the links to the other replicas all show in it. It is compared with the same figure when nobody was catching up, so a wrong clock cancels out. |

The rate rises by a quarter in each 100 ms in which that wait stays within half a tick of its healthy value, and otherwise falls to 70% of what was used. It stays within a factor of eight of the old fixed rate.
It does not see a relay or a client that is the bottleneck.

`workloads/speed/catch-up.json`, three runs on a 32-core machine: one team reads 24.6 million changes, 1.6 GB, from the page cache, while another follows 150,000 a second.

| Changes a second, from joining until live | In its best second | The live team's p99 before, ms | In its worst second meanwhile | Bytes read, over bytes stored |
| --- | --- | --- | --- | --- |
| 5.0, 4.9, 6.9 million | 8.0, 8.7, 10.9 million | 21, 20, 21 | 41, 53, 41 | 1.09 to 1.13 |

The aim was 10 million, with the live wait at most doubled. The worst second is the first, in which the code is still cold and the rate has not yet fallen. Reading stored pieces took 0.12 µs a change
on the history threads, so the pace is what holds it back, as intended, on a machine that also runs the readers. The pace was not timed against the fixed rate.

Three teams that joined a second apart read 8.7 to 10.1 million a second in all, and 12 to 14 million in their best seconds. The nodes read 1.8 to 2.1 times what was stored. The live team's p99 was
at most 37 ms in any second, against 16 to 22 afterwards.

A feed with seven streams of its own read 2.8 million a second in one run on a busy machine. Its streams cut through the stored pieces, which are then expanded and packed again.

## One log, one thread

**Problem.** Each shard's history was read by one of two threads, picked by the shard's number. With one log for a small cluster, that was one thread for
everybody: 0.9 million changes a second under one cursor, and 0.5 by 32 streams. Below about 250,000 writes a second, history is stored by partition, so a read
expands it, sorts it back into stream order and compresses it for sending.

**Floor.** A profile gave 0.25 µs a change to zstd, 0.32 to LZ4, and 0.2 to all the rest. So 5 million a second need four cores, whatever is tuned.

`experiments/catching-up`, 8 million changes of 170 bytes, beside 100,000 live writes a second, on a 32-core machine. Single runs, in millions a second. The live p99 was 7 to 10 ms before each.

| Design | One cursor: warm, cold | Live p99, ms | By streams: first read, then cold | Live p99 |
| --- | --- | --- | --- | --- |
| One thread (the host withheld much CPU in this run) | 0.9 | 13 | 0.5 | 15 |
| Any worker serves any shard, and sorts in reused arrays; no pace | 1.1 | 11 | | |
| The same, and a lone cursor's next windows are loaded side by side; no pace | 5.9, 6.5 | 16, 12 | 2.8, 6.8 | 26, 37 |
| The same with windows of 4 MiB between nodes, not 512 KiB | 6.2, 6.8 | 20, 17 | 4.2, 7.2 | 39, 49 |
| With the pace as it was | 3.2, 2.2 | 14, 13 | 1.1, 1.9 | 18, 13 |

- **A wrong guess:** on a loaded machine the credit windows looked like the limit. On a quiet one, wider ones gain 5% and cost the live team. They were not kept.
- **Not built:** a read that forks over the compute pool. It would not overlap with sending, and the live path's jobs would queue behind it.
- **The first prefetcher** knew a reader by the exact end of its last read. A reader without credit for a large entry takes less, and then lost its windows: 30% of the work was done in line.
- **The pace** took chance for harm, since a period's longest wait changes by milliseconds anyway, and a cold first period sent it to the floor. It now allows for the healthy deviation, and at most halves.
- **By streams** a change costs twice as much. Each stream decodes each window's whole directory, which is 30% of its time, and its pieces are packed twice. A directory that can be skipped by block would remove the first.

History that was written at 300,000 a second keeps the leader's zstd pieces. One cursor then reads 3.0 to 3.5 million a second with or without prefetching, pace or wider windows, probably
since its client expands them on one thread. **By streams it read only 1.0 million, and 2.7 without a pace on 21 cores,** if no stream had been read while it was written. The leader then knows no bounds to
cut at, so about eight streams expand each piece. Skipping pieces by their range was added afterwards, and not timed. Cutting at the bounds of the table's own streams, into pieces of at least 4 KiB, is the next step.

## Refilling

A copy asked for one window at a time, its source read the file's whole summary for each, and a fixed pace allowed 128 MB a second. Now up to eight windows are under way while
they come quickly, the source remembers the file's shape, and the pace follows the source's live wait by the rule above.

From the start of the emptied node until it was ready, that went from 65 MB a second to 132 and 140, and to 198 without a pace. The sizes differed, from 1.0 to 1.7 GB, and the changes were not timed one by one.
The aim was 70% of the disk, which syncs 2.6 GB a second. The receiver's one writer takes 2.5 ns a byte in a cold JVM, since it reads each window back to check it, and it waits for a sync after each file.
Copying several files at once is the next step.
