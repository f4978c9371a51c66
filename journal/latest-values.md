# Latest values and snapshots

## The problem

A team that came after retention could not get a table. The only remedy was a new snapshot of the source, which stopped Debezium for everybody and lost the deletes of that time.

## The order of a snapshot

Only the last of these was built. The others were given up on paper, so there are no figures for them.

| Order | For | Against |
| --- | --- | --- |
| By key, as in RocksDB | Merges need no memory; get by key | A cursor of 48 bytes cannot hold a key. |
| By a hash of the key | The same, and 48 bits fit a cursor | Hashes collide, so a cursor would not resume exactly. Kafka needs sequence order. |
| Stream order, as a compacted log | History's files and the merger serve it | A cursor lies at a stamp whose layout and epoch may be forgotten, and hand-offs, groups and the judge of losses would each need a case. Keys repeat, and deletes must be kept for slow readers. Sparse rows are one piece each. |
| **By partition and sequence number, all at the snapshot's stamp** | See below | A row shows the snapshot's time. The log since the last flush must be sorted first. A second file format. |

With the last, a snapshot is one huge entry that takes the place of stamp S. Its cursors are (S, partition, sequence) with a negative start, so they sort, and have a layout and an epoch that still exist.
The merger, hand-offs and the groups' records did not change. The rows are a function of the log and S alone, so any replica gives the same ones whatever it has compacted.
A range of partitions is a slice of each file, and a pinned table's rows are in the order of their Kafka offsets.

An exact snapshot needs the values that were replaced after S. Keeping all versions within retention would have doubled the disk and compressed everything twice.
So a snapshot reserves a span of 4 s in each shard before S is chosen, and only rows that are visible in a reserved span stay.

## Who compacts

If every replica rewrote for itself, files would be alike only while zstd is, a late replica would need its inputs, and the work would be done three times. So the leader writes, and the others copy.
Checksums are by page and know nothing of the format, which makes following, filling a new replica and repair one mechanism. The files are listed in a register, so the log needed no new command.

## What was wrong at first

- **A replica counted as caught up while it was still copying.** I had thought that being unhealthy was enough, and had made the simulation wait for the copies before its next loss of a disk.
  One run in 500, and one of another campaign, lost a shard's values through two old or empty disks in a row. A follower is now trusted only once it has the files that its log names, and that wait is gone from the simulation.
- **A new group that read until now printed nothing.** Its worker finds "now" before the group's snapshot is taken. The manual's recipe found that on real nodes.
- **After a restore, a snapshot's cursor got `CURSOR_EXPIRED`** in place of `CURSOR_UNSAFE`, in 5 of the first 400 random runs. The reservation was lost with the log's end.
- **A resumed reader could wait for ever.** The source failed while its subscriber's cursor was still being judged, so the subscriber began anew each time. A final refusal now waits until the pages are taken. Only the random runs cover that.
- **Records without a key were left out silently.** Debezium's `TRUNCATE` is one, and a later snapshot would have brought the rows back. Such a record now makes snapshots incomplete.
  At first only its own shard refused, so the streams of other shards gave their old rows and a mark. Now a stream gives no row until every shard has flushed up to the snapshot's stamp and found nothing missing.
  Asking when the stamp is chosen would be cheaper, but each retry would choose a later stamp, and a busy table might never be flushed that far. The gap keeps its first such record, so earlier snapshots go on.
- **A snapshot of an idle table expired with its neighbour's retention.** A table without history was trimmed along with the longest-lived one that had any, and past files that were left empty. One random run in 120 showed it, after a move. The port has a simpler rule for that.

## The port from 27879dc0

The files' format and the protocol between replicas came over as they were, without what served Kafka's compacted topics. These parts had to change.

| Place | Trouble | Rule now |
| --- | --- | --- |
| The cursor | The sign of its start, which marked a snapshot, had been taken for something else. | The start is all ones, and the snapshot's stamp follows from the position. |
| A snapshot's life | It ended when the table's trim point passed it. A table without history is trimmed with its neighbours, so two places in retention had to hold trims back for snapshots. | It ends when a later *change* of its table is trimmed. Until then it keeps no value that history lacks, and retention knows nothing of snapshots. |
| A new group while groups are in doubt | It got a new snapshot. If it was a lost group, its copy kept the keys that were deleted in between. | It is refused until `group accept-new`. To start it at the first change, as for `earliest`, would leave a worker waiting for a mark. |
| Full disks | A trim waited until all its files were compacted, and compacting needs room. So a shorter retention freed nothing. A scenario showed it. | The part that is compacted goes first. |
| Trims against `--keep latest` | A second digest | The one digest of the tables' rules covers it. |
| An ended shard's export | It went by the map, which a deposed leader's log can be behind. This was found by reading. | The end must be in its log. |

### Seeds 13005482 and 13010394: "a snapshot expired in vain"

I expected a trim or a retirement that came too early. Both runs had a retention of a day, and the same cause. A restore had lost the snapshot's reservation, so a refusal was right, but it had the wrong code.
The leader guessed that a stamp below its own beginning must belong to a retired shard, and said `CURSOR_EXPIRED`. But the shard came from a merge whose predecessors had ended at different stamps, one before the backup and one after the restore.
The snapshot's stamp lay between those ends. Now a snapshot has expired only if something shows it: a trimmed later change, a discard, a release, or a retirement. Otherwise it is `CURSOR_UNSAFE`.
`LatestValuesTest` has that story, and its twin without moves, in which a neighbour's trims pass the lost snapshot.

### Random runs

| Runs | Passed | Failed |
| --- | --- | --- |
| Ordinary seeds, half with snapshot readers | 1,139 | 1481458: a scenario of named writers with an empty source |
| Kept tables that are trimmed and dropped; 153 had a restore or a recovery | 461 | 1490337: the checker blames an HTTP team whose only witness of an unnamed rollback was stalled |
| With moves; 81 had a loss | 317 | 1510028: a reader from `earliest` was told of removed changes and lacked none, after shards were retired. Not traced. |

No snapshot had a wrong row, and none was refused as incomplete.

## Figures of the first build, 27879dc0

From `experiments/snapshots`: three nodes with heaps of 512 MB, 1,024 partitions, values of 100 bytes of which a third is random, a tenth replaced and a tenth deleted. The machine was shared, with a load of 45 to 90 on 32 cores,
so rates and waits say little. The nodes' CPU includes the live table.

| Keys | Cores, for nodes and clients | Three snapshots, s | Million rows a second | Nodes' CPU, s | Live p99 during (before), ms | Stored on each node | Rewritten in all | Peak resident |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 million | 16 | 5.0, 5.3, 4.6 | 1.8, 1.7, 1.9 | 22, 15, 14 | 124 (103), 53 (22), 39 (19) | 348 MB | 1.0 GB | 737 MB |
| 100 million | 4 | 59, 43, 41 | 1.5, 2.1, 2.2 | 158, 100, 103 | 106 (131), 31 (24), 123 (18) | 3.7 GB | 11.6 GB | 729 MB |

Each size was run once, and the first snapshot came straight after the load. The larger run forced the optimising compiler on. It also had each page's index built once instead of twice, which was not timed by itself.

Tidewell on three nodes at 15% of its rate, with a retention of 120 s and 30 s measured, on four shared cores, in this order. That is too short for any erasure, and the waits are mostly the machine's.

| Both tables keep | Server cores | Live p50, ms | Live p99, ms | Cores stolen |
| --- | --- | --- | --- | --- |
| changes | 1.26 | 30 | 108 | 0.26 |
| latest | 1.56 | 24 | 166 | 0.18 |
| latest | 1.44 | 81 | 389 | 0.58 |
| changes | 1.21 | 35 | 161 | 0.14 |

So compaction cost 19 and 24% more cores, and the p99 was worse in both pairs.

### With one shard

One shard's snapshot had one worker. A profile gave 0.36 µs a row: 29% expanding, 23% compressing for the link, and a quarter reading keys ahead. So a node now spreads its streams over up to four.

The first snapshot after a load of 10 million keys took 21 to 25 s. One shard flushes about 560,000 changes a second, which made 96 files while a single merge ran.
Twelve readers' places in those did not fit in memory, and as each put out the oldest, every page was sought anew in every file: 62% of the readers' time.

| Change, in turn | First snapshot, s | Its nodes' CPU, s | Later ones, million rows a second | Rewritten |
| --- | --- | --- | --- | --- |
| Four workers | 25, 21 | 83, 80 | 1.5, 1.4, 1.5, 1.6 | 1.0 GB |
| A second lane merges what is flushed during a merge | 25, 16 | 102, 77 | 2.8, 3.0, 5.2, 3.8 | 1.4 GB |
| Either lane merges beside the other, and a reader keeps its place | 19, 23 | 50, 59 | 1.5, 1.2, 1.1, 2.3 | 1.3 to 1.4 GB |

The machine's load was 35 to 80. The rates follow that, and not the changes: the workers were idle most of the time, since the pace of history takes any rise of the live wait for its own doing.
The second lane alone did not help, as the first then waited for it. Copies of files now follow the pace of other copies.

Tidewell on three nodes at its full rate, on an idle machine of 32 cores, in alternating runs of 10 s after 22 s. The tables are then still small, and nothing is erased.

| Both tables keep | Server cores | Live p50, ms | Live p99, ms |
| --- | --- | --- | --- |
| changes | 5.09, 4.20, 4.22 | 6.9, 7.8, 7.7 | 15.5, 15.2, 14.0 |
| latest | 6.21, 5.56, 5.30 | 7.3, 8.3, 9.2 | 17.7, 18.2, 20.9 |

That is 22, 32 and 26% more cores, against a goal of 25%. In a profile, two thirds of a rewrite were zstd, and half of reading the log for it was compressing pieces that the flush expands at once.

### Ten million keys on an idle machine

Three runs on 32 cores, each with three snapshots 8 s apart, the first 8 s after the load.

| Snapshot | Seconds | Million rows a second | Nodes' CPU, s | Live p99 during (before), ms |
| --- | --- | --- | --- | --- |
| First | 12.3, 10.7, 12.6 | 0.7, 0.8, 0.7 | 73, 69, 75 | 18.8 (19.5), 29.0 (31.2), 19.2 (22.2) |
| Second | 9.7, 10.3, 9.1 | 0.9, 0.9, 1.0 | 22, 23, 23 | 7.6 (5.6), 7.3 (6.7), 7.5 (6.1) |
| Third | 1.2, 1.4, 1.7 | 7.5, 6.5, 5.2 | 7, 8, 9 | 7.3 (4.4), 9.6 (5.2), 6.4 (3.6) |

A node's peak was 778 MB resident, and 1.8 to 2.0 GB were rewritten in all. Each node ended with 1.0 GB of values, three times the table. So I presume that the load split the shard,
that the parts merged afterwards, and that the slow snapshots waited for those hand-overs. That was not traced.

## What remains

- 100 million keys have not been timed since the port.
- Only a shard's leader reads, on up to four threads for each node, and each stream has one request open. Followers could read, and a block whose rows are all visible could be sent as it is stored.
- A partition with more keys than the key table is read in time that grows with the square of its size.
- Flushes and merges are not paced by the live readers' wait, but have one thread for each lane. Reads and copies are paced.
- The files do not count toward `retention.size`.
- Kafka cannot read the values, and there is no `braid erase`.
- A group's lag within a snapshot counts changes, not rows. For a feed of key prefixes it leaves the rows out.
