# Under a size limit, a long flood evicted a small table with many partitions

**Found by** two independent tests on real nodes.

**How it showed.** With a limit of 60 MB and a disk far from full, a quiet table of 5 MB in 160,000 partitions lost all its changes after 100 s of a flood in another.

**Cause.** The flood's files stayed after their rewrite, to link the small table's file to newer ones, and each kept the end position of every partition. Once those headers passed a quarter of the limit, whole files were dropped, oldest first. A table with one change in a file was also charged for that file's whole header.

**Fix.** Whole files go only on a full disk. What a rewritten file takes beyond its changes is overhead, which takes no table below its share. Its header becomes [short](../short-headers.md), from cluster version 9 on. Files that 0.7.0 has left, or that were copied, are shortened too.

**Cost.** Emptied files still pile up while an older file is retained, and a node can pass its limit by them. Finding a table's position in such a file reads 64 headers on average.

**Tests.** `TableLifetimesTest.aLongFloodErasesNothingOfASmallTableWithManyPartitions`. `PlainTwinTest` now reads through short headers. Four tests of `UnevenTrimsTest` had used this bug to lose a young change; that change is now larger than the limit.
