# One read of history ended a majority of the nodes

Found by a tester. After 1,500 requests, each with a small change and a value of 1 MB that compresses to almost nothing,
one `braid tail --partition P --limit 3` ended the node with `OutOfMemoryError`. The reader moved on, and ended the next.

**Cause.** A window is 1 MiB of compressed log, so it can expand to gigabytes. A read cut its own runs out of every piece
of the window, which expands the piece, before it applied any limit. Counts and searches by time did the same. A read of
memory counted only the bytes that it kept, so it could expand gigabytes in one turn of the loop.

**Fix.** A window gives its pieces as they are stored. `RunCollector` cuts out the reader's runs one piece at a time, and
stops when it has enough or has expanded 8 MiB. A count uses only the indexes, and a search expands only pieces that
have its partitions. A shard lets other work go between two reads of memory. A run of over 16 KiB gets a piece of its
own, so new entries do not make a neighbour expand it at all.

**Cost.** A window that expands to over 8 MiB is loaded more than once by a reader that wants only parts of its pieces.
No format changes.

**Tests.** `ExpandingTest` measures what one read allocates: 105 to 204 MB before, and under 32 MiB now.
`SequencerTest.aLargeRunSharesItsPieceWithNoNeighbour`.
