# LZ4 or zstd

**Problem.** A block is compressed once and then stored three times and sent to every team, so the codec sets the disk's load and the readers' network. It also sets
what each reader pays to expand it, which is part of the wait.

[Codecs.java](../experiments/zstd) times the benchmark's changes of 218 bytes, on a busy machine. Each cell has bytes, and nanoseconds to compress and to expand, for one change.

| Block | LZ4 | zstd, level 1 | zstd, level -1 | zstd in Java |
| --- | --- | --- | --- | --- |
| 1 KiB | 124; 525, 107 | 82; 2,207, 791 | 109; 1,445, 436 | 84; 3,837, 1,176 |
| 4 KiB | 111; 522, 80 | 63; 885, 348 | 92; 593, 203 | 65; 2,562, 773 |
| 14 KiB, at a quieter moment | 104; 346, 55 | 59; 564, 254 | | 61; 1,579, 436 |

The gain is in coding the literals, so negative levels lose most of it. Smaller hash tables and longer matches changed nothing.

Then whole clusters, with one codec for everything: three nodes on a machine of their own, three alternating runs, the journal keeping its segments.

| Work | Codec | Wait p99, ms | Server cores | Client cores | Bytes stored a change | GB sent in 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000,000 a second, one team | LZ4 | Fell behind for good, three times | | | | |
| | zstd | 463, 815, 350 | 10.4 to 11.1 | 10.5 to 11.1 | | |
| Tidewell, sixty teams | LZ4 | 24.4, 26.6, 26.4 | 2.9 to 3.1 | 4.3 to 4.5 | 119 | 6.2 |
| | zstd | 28.8, 30.2, 26.5 | 2.7 to 3.0 | 7.7 to 7.9 | 74 | 3.9 |

**Choice: each where it wins.** All that is stored is zstd. A leader compresses only a block of 40 KiB or more, which a busy shard has, and readers get those pieces as they are.
A smaller block stays raw: its page is packed with LZ4, and its window is grouped by partition and compressed with zstd. So history shrinks at every load, and live readers
of small blocks pay what they paid. The mixture was not timed at Tidewell against either pure form.

**Wrong guess.** I took a large block to mean few readers, and did not time many. Sixty teams at 600,000 a second then collapsed on one machine, with a p99 of 6.7 s and 24 cores for the clients, in a single run.
Tidewell's blocks on three nodes also pass 40 KiB once the tick is 20 ms. The size of a block cannot say how many will expand it.

What this gives up is 36% of Tidewell's network, for 0.37 µs a delivery. Where bytes between zones are billed, that is the better deal by far. It is one word in `Piece.pack`, and every piece names its codec.

The native library cannot be loaded where the temporary folder is `noexec`, which is why zstd lost the first time. Nodes and clients now fall back to an implementation in Java, as LZ4's library does by itself.

Bytes that shrink by less than a fifth stay as they are, and are marked so. Before, a piece that did not shrink was tried again for its page and for its window, and was written twice.

## Many readers of a busy shard

**Wrong guess.** Blocks of 40 KiB were taken for rare at Tidewell. At a tick of 20 ms they are usual, and at four times its rate all blocks are. Sixty teams then spent 23.8 cores
on one shared machine, and fell 6.7 s behind at a rate that 8cb17c9 held. So a relay with eight or more subscribers of a stream repacks each page with LZ4, once. That costs it about 0.6 µs a
change and saves each reader about 0.25 (computed from the table above). Raising the 40 KiB would only have moved the cliff, and would have written such blocks twice.
