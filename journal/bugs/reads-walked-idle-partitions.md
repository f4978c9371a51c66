# Reads and counts walked through the idle partitions of other streams

**Found by** an independent test of reads.

**How it showed.** Reading 1,024 streams of a table of 50 changes from `earliest` examined 715 million partitions of another table in 75 s, and caused 25 elections.
Six waiting Kafka consumers examined 1.5 million a second. The counter of empty reads stayed at 0.

**Cause.** A shard had one list of all its partitions, by their last change. A read walked it down to its position, and a count of a stream that divides a table walked all of it.
Looks at others' partitions did not count as empty. History had the same mistake: each `earliest`, count and check for expiry decoded a file's whole header, and each reader scanned whole summaries and directories.

**Fix.** The list is [a tree of such lists](../readiness-by-range.md). A header is indexed once for all readers (`EndIndex`), and summaries and directories are bisected (`SortedIds`).
A search counts all its looks, and those beyond what its finds and bounds explain are empty reads. The simulation and the audit require none. No stored format changes.

**Cost.** A run updates one branch on each level, three to six for most tables, in place of a hash look-up. That was not benchmarked. Cached headers and summaries may take a sixteenth of the heap.

**Test.** `QuietStreamsTest`, `IdlePartitionsTest`, `ReadinessTest.aCountThatEntersEveryBranchIsCountedAsEmpty`.

**Left.** A header, summary or directory that is not cached is decoded whole, on a worker. That counts as examined, and not as empty. A reader of history looks into each file's summary.
