# The pace of catching up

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

Not measured: 20 GB of history, or reads that miss the page cache.

## On all cores

**Problem.** A shorter tick had made a late team slower than on 0.6.1: a p99 of 7 s against 4.7. One cursor read 0.7 million changes a second on either, since two threads read all history.

Four things came from the set-aside work, changed to fit the heap's shares: any worker serves any shard (`ReadWorkers`), the next windows are loaded side by side (`Prefetcher`), runs are sorted in reused arrays (`RunsByStamp`),
and the pace allows for the healthy wait's own deviation. Single runs of `workloads/catching-up` with 4 million changes at 800b42cf, in which switches took turns. Each cell is million changes a second, and the live p99 in ms, which was about 10 before.

| | One cursor, 12 shards | One cursor, one log | 32 streams, 12 shards |
| --- | --- | --- | --- |
| 0.6.1, three runs | 0.6 to 0.9; 12 to 15 | | 1.0 to 1.5; 18 to 34 |
| All four | 1.6, 1.8; 18, 14 | 2.9, 4.9; 15, 13 | 1.7, 1.6; 43, 29 |
| Without the deviation | 1.4; 13 | | 1.9; 21 |
| Without prefetching | 1.8; 14 (and no pace) | 1.1; 10 | |
| Without a pace | 1.7; 17 | 6.7; 17 | 9.5; 67 |

- **A wrong guess:** that the pace held one cursor back. With twelve shards neither it nor prefetching changed anything. The prefetcher gave segments only to as many readers as there were workers, so twelve shards got none,
  and the merger waited for each shard's window in turn. Each reader now gets two if the heap has room. That took the second read from 1.8 to 2.6 to 3.4 million, in other runs with fewer changes.
- **The deviation shows no gain by itself** in these single runs. The sorting was not timed by itself.
- **By streams the pace is the limit,** and it does not protect the live team as it should. It watches commits on the node, and not the merger or the collector. That is the next thing to trace.

Three runs in turn, of 282aad5f against 0.6.1. The first run of 0.6.1 had a busy host.

| | 0.6.1 | Now |
| --- | --- | --- |
| One cursor, 2.4 million changes, the first and the second read, s | 2.8 to 3.6; 3.2 to 4.1 | 1.3; 0.7 to 0.9 |
| The live p99 beside them | 13 to 15; 12 to 14 | **18 to 19; 14 to 17** |
| By streams, s | 2.4, 2.2, 1.8 | 1.4, 1.1, 1.6 |
| The live p99 beside it | 28, 22, 22 | **48, 55, 44** |
| `speed/catch-up`, the late team's p99, s | 5.0, 5.5, 5.1 | 4.8, 4.8, 4.6 |
| The live p99 beside it | 35, 27, 25 | **43, 37, 36** |

The goal of 6 million under one cursor was reached only with one log and no pace. HTTP reads 0.43 million, as before. Kafka, a cold disk and refilling were not timed or changed.

## The first half second

**Problem.** By streams, the live p99 was 44 to 55 ms, against 22 to 28 on 0.6.1. The longest wait of each 0.1 s showed that the guess above was wrong. It is the *first* read by streams of new processes that costs, in its first 0.2 s.
Later ones have 13 to 30 ms, with the worst waits at the nodes' collections, which pause for 6 to 19 ms. Single runs with switches, at 9a7c0656, where a healthy p99 was about 7:

| | The first read: p99, ms | Later reads: p99, ms | Their time, s |
| --- | --- | --- | --- |
| As it was | 55, 57 | 19 to 30 | 0.9 to 1.4 |
| Two workers, not ten | 39 | 19 to 27 | 0.8 to 1.5 |
| Starting at an eighth of the rate | | 17 to 26 | 1.5 to 1.8 |
| Slowing down after 20 ms, not 100 | | 19, 20 | 1.3, 1.6 |
| No prefetching | | 20 to 24 | 1.1, 1.2 |
| Without the deviation | | 17, 22 | 1.6, 1.7 |
| Two workers, a quarter of the rate, and 20 ms | 29 | 16 to 21 | 1.5 to 1.9 |

The last was chosen, with a worker for each three cores. Three runs in turn of `changes=2400000 ways=whole,streams`, 0.6.1 against 1e0beda3:

| | 0.6.1 | Now |
| --- | --- | --- |
| By streams, s | 2.5, 1.8, 1.8 | 1.4, 1.8, 1.8 |
| The live p99 beside it, and before | 28, 28, 29; 9 to 12 | **35, 37, 29**; 8 |
| One cursor, s | 4.4, 3.6, 3.7 | 2.2, 1.7, 1.6, where it was 1.2 to 1.7 |
| The live p99 beside it, and before | 16, 14, 14; 10 to 12 | **14, 17, 15**; 8 to 9 |

**The regression is smaller, and not gone.** What is cold was not found. A profile on crowded cores showed only that the loops of two nodes load about 50 classes when the streams open.
`speed/catch-up` and refilling a disk were not timed. `CopyPace` still holds a refill to 128 MB a second plus twice the writes.
