# Copies, threads and syncs between the sockets and the disk

At 1,500,000 writes a second on three nodes, a profile gave 29% of the loops' time to sockets and 11% to the journal.
About a third of that was copying, and growing the arrays to copy into. All figures are from a 32-core virtual machine
that other work was using, and are single runs unless two are given.

## Copies

| Path | Before | Now |
| --- | --- | --- |
| A payload into a socket | The encoder's array, then a direct buffer | The direct buffer |
| An entry into the journal | Two arrays and a checksum on the loop, then the JDK's buffer | One buffer and the checksum, on the worker |
| A frame that spans reads | Pieces, then its array | Its array, if it is under 2 MiB and the first read brings a quarter |

One mechanism does the first two: a gathering `ByteWriter` lists large `Bytes` instead of copying them. Together with
the spare files below, the three loops went from 1.99 to 1.56 cores, and the journal's workers from 0.38 to 0.32.
The changes were not timed one by one.

| Not built | Why |
| --- | --- |
| Payloads outside the heap, from socket to socket | It would save the last copy each way, about 4% of a node's samples. Every holder of `Bytes` would have to count references. |
| A backlog that refers to its payloads | A piece of 1 KB can keep a block of 1 MiB alive, which the memory budget would not see. |
| One encoding of a page for all its readers | With the pieces uncopied, only a few numbers for each piece are encoded again. Each reader needs its own copy anyway, for TLS or the kernel. |

## Who has the sockets to other nodes

Accepted connections are on socket threads, and dialled ones on the loop. Moving those too frees the loop under heavy
load, and costs hand-offs in each round. Cores are for all three nodes.

| Dialled connections | Loops at 1,500,000 a second | Tidewell: cores, and p99 in ms | Tidewell with them on the loop, run next to it |
| --- | --- | --- | --- |
| On the loop (kept) | 1.56 | | |
| On the threads that readers use | 1.42, 0.99 | 3.2, 178 | 2.6, 16 |
| On a thread of their own | Not timed | 3.9, 34 | 3.2, 22 |

Both of the worse Tidewell runs met more of the machine's other work, so the loss may be smaller than it looks. But
the common case must not pay for the rare one. A node with several loops needs no such thread.

## What the disk can sync

`experiments/transport/syncs.c`, with three journals on one disk, as a local cluster has them.

| Commits of 2 MB, without a pause | MB a second, all three journals | p99, ms |
| --- | --- | --- |
| Through the page cache | 2,560, 2,820 | 2.7, 2.7 |
| Direct I/O | 2,480, 2,420 | 3.8, 4.0 |
| Through the page cache, while history writes too | 1,270, 2,010 | 9.1, 8.8 |

So the disk syncs about 2.6 GB a second. A change is written six times, to three journals and three histories, which
leaves about 430 MB a second of stored bytes.

| Commits of 40 KB, every 2 ms | p50, ms | p99, ms | CPU, µs |
| --- | --- | --- | --- |
| Through the page cache | 0.29 | 0.7 | 122 |
| Direct I/O | 0.27 | 0.7 | 105 |
| Direct I/O with `O_DSYNC` | 0.28 | 0.6 | 102 |
| Through the page cache, while history syncs 1 MiB at a time | 0.19, 0.22 | 0.9, 1.0 | 94, 116 |
| The same with 8 MiB at a time, on a busier machine | 0.44 to 0.51 | 3.2 to 4.6 | 159 to 184 |
| Direct I/O beside those 8 MiB | 0.29 to 0.41 | 1.7 to 3.9 | 114 to 140 |

The guess was that direct I/O would halve a commit. But a reused file's pages are already in memory, and most of the
cost is the trip to the disk. It saves 20 to 45 µs, which is under 0.07 cores at 1,500 commits a second. For that it needs
padded blocks, and a second way for file systems that refuse it. The journal stays in the page cache.

History hardly gets in the journal's way while its syncs are as small as a window. Larger ones do.

History's files are new, so the kernel must find pages for them: 0.4 to 0.5 ns a byte, and once 3.2, against 0.15 to 0.3
with direct I/O. In real nodes at 600,000 a second, direct I/O took history's writers from 0.37 to 0.30 cores. That does
not pay for sending every reader who is a few seconds behind to the disk.

## Spare files

A release that returned more than ten extra files deleted the rest, and the next burst made them again, zeros and all.
At 1,500,000 a second that wrote 24 to 59 MB a second more. A file now goes only once it has lain unused for two seconds,
and the same load wrote none.

Segments stay at 4 MiB. A commit that spans two costs a second sync, about 0.3 ms once in 20 ms at 200 MB a second.
