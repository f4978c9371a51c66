# Groups within their limit ended nodes, and again at every restart

**Found by** a tester.

**How it showed.** About 400 groups of 4,096 streams, made one at a time, ended nodes of 256 MB with `OutOfMemoryError`. They ended again after each
restart, so no group could be dropped.

**Cause.** A shard took 6 MiB of groups whatever the heap, and each byte was held many times. Entries and checkpoints kept buffers of twice their
length, the log between checkpoints could be eight times a checkpoint, and a leader kept every group with members decoded. Monitoring kept every
stream's status, and measured 256 groups at once if the first was narrow or failed. Once that fitted, a new leader, the end of many sessions and
`group list` still each worked on all groups in one turn of the loop, which caused election after election.

**Fix.** Entries and checkpoints hold about their length, and a register shares its entry's bytes. The logs of a node get an eighth of the heap. Decoded
groups and monitoring's answers are caches that the heap bounds, and monitoring keeps a group's totals and findings. Work on many groups is spread over
turns. A leader weighs the groups of all its node's replicas before one is made or grows: a new one gets `TOO_LARGE` beyond a twelfth of the heap, and
growth of over 1 KiB beyond a tenth. A stream always weighs its most, so workers can come to any group that exists, and commit.

**Cost.** A node of 256 MB takes 75 groups of 4,096 streams, and one of 1 GB 302, where it took 547. Groups that are stored beyond that go on. With
a small heap and large checkpoints, the journal is written up to twice as much. Nodes that admit groups at the same moment can pass the limit by those,
and steps of under 1 KiB are bounded only by the shard's 6 MiB.

**Test.** `braid.group.MemoryTest` and `RecordsTest`. The folders of 382 such groups that had ended a node were also started on real nodes of 256 MB, which then
held 140 MB, and had no election through a scrape, the end of all sessions and `group list`. `WideGroupsStartTest` now restarts real nodes with 290.
