# An independent record of 0.7.0 under faults

An independent test recorded what clients of the library, HTTP and Kafka (Java and librdkafka) sent and got on real nodes, each in its
own network namespace, and checked the record. No run had a skip, a repeat, a reordering, an unannounced loss or a hang. Nine of the
18 runs have a broken verdict of their own, and each is traced below. The machine had a load of 50 to 150, and a run had 3 or 5 shared cores.

## The promises, and their checks

| Promise | Check |
| --- | --- |
| An acknowledged write is saved once, in one stream, in its key's order | Every answer and every read must fit one history. |
| Cursors and offsets resume exactly; `earliest`, `latest`, until-now and times mean what they say | Thousands of short reads in each run, through random nodes |
| Readable in 1 s when healthy, and in 3 s through one fault for the library | Timed followers |
| A refusal is retryable, and the cluster heals | Every error; status after the faults |
| Groups lose nothing, and two workers never share an epoch | Groups of all three frontends |
| An idle partition is never read | The nodes' own count |
| No reader or writer passes a loss unawares | Each cursor, offset and writer that touched a lost change |
| Shards follow the nodes and the load, and all of the above holds through their moves | Drains, new nodes, removals and shifting hot keys; a fault as soon as status shows a move |
| `POST .../pages` commits, never repeats what is committed, and refuses a stale commit | Three workers that lose a quarter of their answers, stall and vanish |
| Two releases run side by side, and go back until `cluster upgrade`; then the old one stops and changes nothing | Forward, back and forward again, with kills |
| Nodes reload certificates in seconds, also after a half-done copy | The manual's replacement of the authority, with faults after each step |

The checker caught all 13 errors that were planted in a sound record. Two of them were for the new checks of pages.

## The runs

"Moves" counts the moves of shards, with the merge of a new cluster. "Acknowledged" leaves out the 2,000 to 23,000 writes of the
Kafka record, which has its own verdict.

| Run | Commit | Nodes at first | Moves | Acknowledged | Verdict | Kafka verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Storm, growing and draining | a6ff5051 | 3 | 4 | 60,580 | held | held |
| The same | a7327d8a | 3 | 4 | 71,377 | held | held |
| Faults aimed at moves | a6ff5051 | 6 | 9 | 76,685 | broken: R3-one-second (1.14 s) | held |
| The same | a7327d8a | 6 | 9 | 85,419 | broken: R3-one-second (2.37 s) | held |
| The same | 47227293 | 6 | 11 | 89,441 | held | broken: A3-write-failed |
| `single` | a7327d8a | 6 | off | 103,609 | held | |
| `single` | 47227293 | 6 | off | 112,580 | held | |
| `disks` | a7327d8a | 6 | off | 68,782 | held | |
| `disks` | 47227293 | 6 | off | 75,656 | held | |
| Upgrade and back | a6ff5051 | 3 | off | 67,896 | held | held |
| Upgrade and back | a7327d8a | 4 | 1 | 68,725 | held | held |
| New authority | a7327d8a | 3 | off | 52,149 | broken: R3-one-second (1.37 s) | held |
| `loss` between moves | a6ff5051 | 6 | 6 | 39,811 | broken: R3-one-second (2.02 s) | held |
| The same | a7327d8a | 6 | 7 | 37,558 | held | held |
| `loss` of a shard that has just ended | a7327d8a | 6 | 2 | 26,571 | broken: seven checks | broken: five checks |
| Two restores after moves | a7327d8a | 6 | 4 | 51,667 | broken: D5-writer-not-told | held |
| A restore that takes moves back | a7327d8a | 6 | 10 | 57,587 | broken: F3-final-NOT_FOUND | held |
| No faults, with the consumer's debug log | a7327d8a | 6 | 1 | 6,351 | broken: R3-one-second (3.89 s) | held |

Under a dense storm the balancer seldom got to act, so the second scenario gives it calm and strikes when it moves. Those three runs had 29 moves,
4 of them for hot keys, and 17 faults that began when status showed a move under way. These included killing all nodes and putting back an old disk.

In `single` the library's longest waits were 1.53 s and 1.07 s. An HTTP reader of pages waited up to 5.2 s, and the Kafka consumer up to 7.3 s.
Twice status stayed unhealthy for 10 and 17 s after a cut, until a node stopped calling itself slow.

## The broken verdicts

- **R3-one-second, five runs.** It was always the Java Kafka consumer, in the first seconds after it opened on a new cluster. The other followers
  waited 0.6 s at most. In the debug log the cold client took 2.6 s from connecting to sending its first request, and so ran into its own timeout. Its first
  `METADATA`, its first `LIST_OFFSETS` and one fetch then took 1.2 to 1.5 s each. The log does not say which side spent that time. This is the known issue of a
  cluster's first seconds without spare cores, but longer than the 2 s that it names. It never showed at the end of a run.
- **A3-write-failed.** All nodes were down for longer than a Java producer's delivery timeout of 3 s. Two of its records then failed with
  `InvalidProducerEpochException`, as the Kafka manual says. One was saved once and the other not at all, and the producer went on. The checker allows only librdkafka's name for this error.
- **D5-writer-not-told.** The checker looked for an error from each of the 12 founding shards, but only two were open. Both writers got
  `WRITER_FORGOTTEN` from both, after each restore, and before any further acknowledgement. With the open shards the same record holds.
- **F3-final-NOT_FOUND.** A reader asked for stream 7, which a resize after the backup had made. After the restore the feed had three streams, so the error is right.
- **The loss of an ended shard.** Its survivor was cut off while it handed over, and its other two nodes were then destroyed. The checker knows nothing of the
  gaps that the manual allows here, and it takes the kill for the recovery, though the successor goes on serving in between. So the record was checked apart from it.
  In all 1,723 partitions the kept and the lost changes add up to exactly 1 to n. Of the library and HTTP reads and the assigned Kafka consumer that had seen a lost change,
  none got one written after the recovery. Those that were still open got their error. Kafka gave 104,528 kept records in order with no skip, and each had
  one offset after the recovery. With the recovery's real time, the Kafka checker objects only to the gaps.

## Not tested

No split or merge by load alone was seen, since these cores cannot carry the rates that it needs. Retention and full disks were not tried.
In the upgrade the library clients were all of the present release. The clients trusted both authorities from the start.

## A second reading of changed checks

| Check | Is it as strict? |
| --- | --- |
| `StoredFormatsTest` | Yes. The released list is unchanged and none of it may go. `PinnedFormatsTest` now holds additions to a new version, and covers more. |
| `LastReleaseIT` | Yes, for this release. It runs, with the same assertions. Whether it runs now depends on the link's version, not the stored one. |
| `SimNode`'s stop for an old release | Yes, outside upgrades. Within one, the stop fails the run before the command. After the command it is excused without a check that the node ran the old release. |
| `SimHttpTeam` | Yes. The new route gets the old checks. It replaces the committed cursor where it could take the greater, which is a little weaker for that route. |
| `Loss`, `ClientHistory` | Stricter. A gap is excused only if the shard had ended before its recovery. |
| `PartitionReading`, `KafkaGroupLog` | Yes. One picks the partition's view for a pinned table, and the other only adds. |
| `TeamLosses` | **No.** After an unnamed rollback, a team may now process a newer change on top of a lost one, if the HTTP worker that had the lost one has not been heard since and another worker does it. The excuse is narrow, the notice is still owed, and no node could know better. But it is a new limit of the promise, and the manual's limits now list it. |
