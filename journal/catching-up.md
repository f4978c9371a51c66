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
