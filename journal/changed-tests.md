# Tests and promises that were changed

Every test, checker or promise that was changed after it failed, or whose input or assertions changed with the fixes of 0.5.0. Changes that only follow a new
signature are left out. The reviewer, a model that wrote none of these changes, judged each from its diff and from today's code. Unless a row says so, it did not run
the earlier form. What it put back is marked **Restored**. Another model has [reviewed those again](#second-review).
The five rows that the [third review](#third-review) repeats were written by the changes' authors, and its verdict is the one that counts.

| Test or promise | The change | Was the earlier form wrong? | As strict now? |
| --- | --- | --- | --- |
| **Up to 0.4.0** | | | |
| The audit's `heavy` | Half the nodes, larger values, and no reader of pages. | No | **Restored** as `broad`, which [still fails](bugs/readers-of-a-flood-expired.md). |
| A reader of lost changes gets no newer ones | Newer changes of other shards were allowed. | Only for the time before the command, when nothing is lost yet | Yes in the promise and the simulation, since [the fix](bugs/newer-changes-before-the-error.md). **No in the audit,** which allows changes of sound partitions until writes have stopped failing. |
| No lost write is acknowledged once its disks are gone | Kafka and HTTP were excused until the last recovery command. | In part. A reply may be slow, and was true when given. | Yes for HTTP, since [the fix](bugs/acknowledged-after-its-part-was-lost.md). Kafka is excused until the first command for a data shard returns. |
| The simulation, beside a dead node's successor | It lost no disk at that time. | No | Yes. [Fixed](bugs/successor-lost-its-disk.md), and the excuse is gone. |
| The simulation, for the last founder | It did not empty that disk. | No | Yes. Fixed, and the excuse is gone. |
| Kafka's `earliest` misses nothing | A partition may begin after any shard's last trim. | No | The promise has its words back. Kafka [now gets an error](bugs/kafka-earliest-skips-kept-changes.md) in place of the kept changes, and the audit demands that. |
| The audit's unbroken run from `earliest` | Changes past retention may be missing, but not inside a partition. | Yes. Shards are trimmed apart. | Yes, for all that is promised |
| A lost Kafka write is never saved again | Allowed after a restore, for one that was sent before the backup. | Yes. The backup holds it, so it was not lost. | Nearly. The audit cannot see whether the backup held it. Its order is checked. |
| A wrong clock loses nothing | Narrowed to one clock. | No | Yes. Fixed, and the simulation moves any clock, or most together. |
| A simulated plain producer | It no longer waits for its other batches after a refusal. | Yes. It waited for ever by itself. | Yes |
| Simulated HTTP clients (twice) | They avoid a machine that is off, and do not prefer one that has left. | Yes. No cluster can answer there. | Yes. They still return to a silent node. |
| A refused first HTTP page | The checker is told its start. | Yes | Yes |
| Writes succeed 1.5 s after a recovery | The loss is over once none has failed for 1.5 s. | Yes. No such time was promised. | **No.** Failures may go on for as long as the audit's patience. Needless ones are a known issue. |
| No new change for a reader that is astray | Sound shards may go on. | Yes, until the recovery | See the second row. |
| A cursor resumes if its change is in the backup | It must have been given before the backup. | Yes | Yes |
| No reads once every change is delivered | It waits for groups that are at hand-offs. | Yes | Yes |
| A start years ahead, during a recovery | It may fail. | Yes. The checker placed it after the loss, by changes that were still to come. | Yes, for every other start |
| The audit's 1-second check | Kafka's client is loaded first. | Yes. It timed the audit's own start. | Yes |
| The simulation's rules for losses (three times) | It waits for a reader of lost changes, bears a removed stream, and traces a cursor by its view. | Yes | Yes. The wait makes it stricter. |
| `CostsTest`, a restart under sixty teams | Totals within 10% became no history read, and under a fifth once teams can connect. | Yes. It compared the journal's sizes. | Yes, for what teams can cause |
| `ReaderLimitsTest` | A larger heap, as the limit on subscriptions fell. | The limit was: it could not be served. | Yes. The documented limit is lower. |
| `TickTest` | ±2 pages became ±3%. | Yes. Pages merge. | Looser, but one step of the tick is 14%. |
| The simulated disaster (three times) | It recovers whatever has stopped, and no longer throws. | Yes. The rig itself failed. | Yes |
| `FencesTest`'s first reader, librdkafka's half line and notices, consumers' connections, values that compress | Repairs of the rigs. | Yes | Yes |
| A cursor survives the trim of a partition that has left its stream | The demand was dropped. | No | Yes for a change of known position, since [the fix](bugs/cursor-expired-with-nothing-missed.md). Dropped layouts are a known issue. |
| The checker of retention, and the expiry probes | By the time of sending, and a table for each. | Yes | Yes. `SimCluster` now allows nothing for clocks. |
| **For 0.5.0** | | | |
| `TwoHistoriesTest.twoOfThemHearOfIt…` | An unrelated commit deleted it. | No | **Restored,** and it passes. |
| The simulation's old disk | It was always a copy of files, which a node now notices. | No | **Restored:** about half are rollbacks again. 400 runs pass. |
| `SecondClusterTest` | Drained founders became lost ones. | No | **Restored** beside the other, and it passes. |
| `ManagementTest` | A new group's revision starts at the shard's stamp. | Outdated | **Restored:** it must be above 0. |
| `TopicsTest` | All of a shard's clocks are set. | Outdated | **Restored:** it asserts that the shards were an hour apart. |
| `CostsTest`, idle partitions | The journal's files are not counted. It failed once receipts were shorter. | In part. Segments of a fixed size measure bytes. | **No.** The journal is held to 240 bytes a partition instead. |
| The simulated restore | One of stopped nodes is always noticed, and so is half of the others. | Outdated | Stricter where it is noticed. **An unnoticed one of stopped nodes no longer occurs.** |
| The simulated disaster, under wrong clocks | A node that stops to keep given-up changes is told to go on. | Outdated. That stop is new. | Yes with right clocks. **With a wrong one, a needless stop is excused.** |
| The simulation's checks of times | Any dating that a node has used will do. | Outdated | Yes until all clocks go back, and looser then. `WrongClocksTest` is exact. |
| `LateWritesTest`, a dead writer | Its successor waits 0.5 s, and the batch is held where the test sees it. | Yes. [Only a bound is possible](bugs/dead-writers-batch-saved-later.md), and it passed without the fix. | Yes, for the promised bound |
| `TwoHistoriesTest`, a set that was cut off, and its known issue | The operator is cut off too. | Outdated. That recovery is now refused. | Yes |
| `RecoverAllTest`, a leader that goes on appending | Detours are dropped. | Outdated. They would heal its premise. | Yes |
| `LargeEntriesTest` | It expects the order of positions, not of writes. | Yes. None is promised across shards. | Yes |
| `HistoryRateTest` | The rate must leave its floor. | Yes. It demanded the bug. | Yes. A new case has the upper bound. |
| `KafkaFullDisksTest` | The disks fill under the batch. | Outdated | Yes. The earlier input is a case of its own. |
| `KafkaProducersTest`, an unanswered batch | Its batches named two connections. | No | Yes. The intake was mended, and both inputs run. |
| Kafka's `RecoveryTest` (twice), `PartitionReading`, the audit's `CursorCheck` | A jump of offsets has a random part. | Outdated | Yes. The tests demand the era, the step and every offset. The checkers take any multiple of 10<sup>7</sup>. |
| Kafka's `ResumingTest` and `GroupsTest` | A remade feed's offsets begin at 10<sup>15</sup>. | Outdated | Yes |
| `FencesTest` | It waits for a saved copy of the catalog. | Yes. It relied on the save's timing. | In its assertions. It would hide a node that saves late. |
| `MoveStampTest`, `UnevenTrimsTest`, `MovesTest`, `LostHistoryTest`, `EarliestTest`, `PruningTest`, `WrongClocksTest` | One fast clock no longer reaches a stamp, and no clock ages history. | Outdated | Yes |
| The audit's clock fault and uneven history | The fault took a misdated change as its proof. | Outdated | Yes. A misdated change now fails it. The probe has a narrower input. |
| `NodesTest` (twice) | A new table waits for every shard, and a recovery's time is ignored. | Outdated | Yes |
| `ReturningReplicaTest`, `AbsentVoterTest`, Raft's `Cluster` | Messages come by the present process, or by a detour. One sieve passes empty entries. | Outdated | Yes |
| `DirectoryTest`, `JournalTest`, `OwnersTest`, `MonitorTest`, `LoaderTest`, `NettyNetworkTest`, HTTP's `WritingTest` | They follow a new step, version, rule or message. | Outdated | Yes |
| `NativeSecurityTest` | A refusal no longer names a hidden feed, and its made-up node has another id. | Yes. It demanded the leak. | Yes |
| `RequestsTest`, quiet lines | It asks in HTTP/1.1, since 1.0 now gets chunks too. | Outdated | Yes. `SiteTest` and `ProxyTest` ask in 1.0. |
| `UpgradeTest`, `EventfulUpgradeTest` | `tail` gets `--pass-hand-offs`. | Outdated | Yes |
| `HttpSecurityTest`, `WideTopicTest`, `PlacesTest`, `RaisedRetentionTest`, `DebeziumTest`, `MirrorMakerTest`, `SimKafkaMember`, and `SimCluster`'s health | More inputs or assertions. `PlacesTest` sends fewer requests, since it passed without its fix. | No | Yes, or stricter |
| `PruningTest`, the catalog's growth | Stream 1 gets a change before each pruning. | Outdated. An idle stream now keeps a bounded number of hand-offs. | Yes. The limit is the same, and stream 0 is idle through all moves. |
| The audit's old layouts and uneven history, and `UnevenTrimsTest` | The cursor that must expire has missed a change, and an idle one must resume. Kafka must get an error. The flood goes on until it is trimmed. | Yes. They demanded or excused the bugs. | Yes. The probe now passes hand-offs, as an idle cursor must. |
| Two known issues of kafkajs's retries | Deleted, since Apache Kafka repeats records too. | No. It does, in [an experiment](../experiments/kafka-client-faults/README.md) that the reviewer ran again. But Braid promises to save such a retry once, and neither bug is fixed. | **Restored,** with their lines in the README. |
| The known issue of a paused node | Deleted, for the same reason. | Yes. The 3 s are promised to the library, and in that experiment Kafka took 70 s too. | Nothing replaces it. The manual describes the wait. |
| `Relocation` | Either process may stop, if the peer has not met the new one. | In part. Both may stop, but the old one must. | **Restored:** the old one must stop. The new one still may in that case, as the docs say. |
| `Faults`, a whole shard, and `Outage` | They wait until voters agree on the voters, and for [a slow disk's last job](bugs/absence-not-recorded-in-time.md). | Yes. The rig went beyond the faults that are promised. | Yes. No limit changed, and a wait that does not end fails the run. |
| `LossSeries`, `History` and `SimReader` | They wait out a hand-over, trace a whole feed's cursor, and declare a cursor that is refused as it opens. | Yes. The rig threw, or judged a reader without its cursor. | Yes |
| `StuckVoterTest`, and the model's `Healing` | They demand service where the test demanded [a wait](bugs/stuck-disk-had-the-newest-entries.md). | Outdated | Stricter. A stuck disk's own vote still makes no majority. |
| Kafka's `RecoveryTest`, and the audit's `StopCheck` and Kafka clients | After a loss, a group may be refused a join whatever it has read. One that had got nothing before the loss may be gone. | Outdated. [A join shows no position](bugs/kafka-group-unaware-of-a-restore.md). | Stricter for groups that the backup lacks. **Looser for needless errors:** an idle group now gets one. The audit does not ask whether the group's shard was recovered, or count the refusals. |
| `LostGroupsTest`, and the audit's `Losses` | New groups are accepted by a command, not once the retention has passed. | Yes. That let a late group skip. | Yes. Only the tests, not the audit, make a group before the command. |
| `ProducerRecoveryTest` | Java's producer must write again by its 16th batch, not its sixth. | Outdated. [Five were too few to refuse](bugs/clock-ahead-saved-a-batch-twice.md). | Yes for repeats, and for librdkafka. Java's further errors are the fix's cost. |
| The known issue of a producer's clock that is ahead | It became a test of 30 batches from Java's client. | Outdated | Yes. `UnknownProducersTest` has clients with other names. |
| `KafkaProducersTest`, the busy producers | They give librdkafka's name. | Outdated. Only that client is still promised to write again by its seventh batch. | Yes for librdkafka. A nameless client's further errors are the fix's cost, and `UnknownProducersTest` counts them. |
| The known issue of a wide retry | Its changes have expired. | Outdated | Yes. `WideRetriesTest` has the earlier case. |
| Eleven other known issues | They became passing tests. | Outdated | Yes. A forgotten producer's retry and Kafka's `earliest` get an error. Idle cursors and clocks that were ahead keep a narrower known issue each. |
| Testers' scripts for `earliest` and for a survivor of 0.4.0 | An error, or a node that stops, will do. | Yes. One ignored errors, and the other waited for the stopped node. | Yes. A silent skip or a lost write fails them. |
| `FuzzTest`, many objects | 400 became 413. | Outdated. That limit is new. | Yes. A case just below it expects 400. |
| `TwoHistoriesTest`, the way back | The file is `go-back`, and is first tried too early. | Outdated | Stricter |
| `RepeatedCountsTest`, `LostReadersTest`, `RestoredGroupsTest`, `PageEndTest`, `DebeziumTest`, `MirrorMakerTest` | Shared set-ups, and more inputs. | No | Yes, or stricter |
| `RestoreTest`, Kafka's `RecoveryTest`, and the known issues of a rollback and of the file `moved` | They accept a move by the command, and the last became `MovedFolderTest`. | Outdated. [The file means nothing now](bugs/moved-file-in-a-backup.md). | Stricter. A copy without times is noticed too. |
| The known issue of a start in the future, and `SimHttpReader` | A refusal will do, if the clocks have shown that time before a shift. | Outdated. [No answer is surely right](bugs/overshoot-hid-rightly-dated-changes.md). | Yes for changes. The error is new. |
| `braid.group.MemoryTest.aGroupCannotGrowMuchBeyondTheRoom` | A second Kafka group of 900 KB takes the room. | Outdated. [Only Kafka groups count](bugs/workers-waited-after-a-resize.md) against a Kafka group's growth. | Its assertions are the same. See the [third review](#third-review). |
| `KafkaStartsTest`'s two tests of a topic that an old member adds | They expect the oldest kept record, and no longer no offset. | Yes: it [skipped records](bugs/added-topic-skipped-kept-records.md) that the manual promises. | Both still expect exact offsets, and fail without the fix. |

## Second review

This reviewer wrote none of the changes below, and compared each with the form before it. What it changed itself is marked **Tightened**, and is in the [third review](#third-review).

| Test | Was the earlier form wrong? | As strict now? |
| --- | --- | --- |
| `Relocation` | In part. It never let the new process stop, but [both stop](../docs/replication.md#one-process-for-each-node) if peers have admitted different ones. Letting the old one live was wrong too. | Yes. The old one must stop. The new one may only with `CONFLICT`, if the peer shares no shard with it and has not heard of it, and must then heal after a restart. |
| The audit's `broad` | No | In its nodes, values, rate, readers and seeds. **Not in its verdict:** the expiry of the reader of pages is a known issue there. The reviewer did not run it. |
| `TwoHistoriesTest.twoOfThemHearOfIt…`, `SecondClusterTest`'s drained founders, and the two known issues of kafkajs | No | Yes. Each is word for word what was deleted. |
| The simulation's old disk | No | Yes. Rollbacks are about half as frequent as in 0.4.0, and copies take the other half. |
| `ManagementTest` | Outdated. A new group's revision is no longer 1. | Yes. It also compares the whole record. |
| `TopicsTest` | Outdated. One fast clock no longer reaches a stamp. | Stricter. It asserts its premise. |
| `NativeSecurityTest`'s walk over a node's files | Yes. It threw if a file was renamed meanwhile. | Yes. It skips only a file that is gone, as before, and now asserts that it read some. |
| `HiddenFeedsTest`'s walk over all kinds of request | It is new, and `RightsTest` keeps its own. | Yes. Each kind must get `FORBIDDEN` or be in an exact list. It tries one sample of each, with empty lists, and one token. |
| The simulation's excuse for any dropped hand-off | Outdated, since [streams keep theirs](bugs/cursor-expired-with-nothing-missed.md). | It was not. **Tightened:** more must be dropped than the manual says a stream keeps. `HistoryTest` has both sides of that limit. |
| The audit's `mayExpire` | Outdated, since trims have notes. | It was not: any later change of the whole feed excused a stream's cursor. **Tightened** to the stream's own, with a case in `TrimmingTest`. `retention` passed once, on three nodes with a load of 1,000. |
| The simulation's checks of the library's readers and workers | No, until the library began to catch what callbacks throw. | They were [swallowed](bugs/checks-swallowed-by-callbacks.md). **Tightened.** |
| `OldRecoveriesTest`'s way back, and `UnevenTrimsTest`'s raise | Each passed with a part of its fix undone. | **Tightened** by a last assertion. |

## Third review

A third model, which wrote none of these changes, judged each from its diff and from today's code. It ran none of them.

| Test | The change | Was the earlier form wrong? | As strict now? |
| --- | --- | --- | --- |
| `KafkaProducersTest`, the busy producers | They give librdkafka's name, after five cases failed. | Not for the earlier product. It demanded that a nameless client write again by its seventh batch, which [the fix](bugs/clock-ahead-saved-a-batch-twice.md) gave up so that nothing is saved twice. | Yes for librdkafka: the assertions, seeds and path through the product are the same. **No for any other client,** which may now fail five batches for each node. `UnknownProducersTest` demands that exact count, but not under load. |
| The simulation's random Kafka producers | None. They give no name. | No | In their checks. **Not in what they reach:** they now take the path of Java's client after a loss, which they never did. No random run takes librdkafka's any more. |
| `SimHttpReader` | It accepts `CONFLICT` for a start by time, if the clocks showed that time or a later one before a shift. | Outdated. [That error is now the answer](bugs/overshoot-hid-rightly-dated-changes.md) to some starts in the future. | **Looser than the product's rule.** It does not ask that the time is over 10 s ahead of any node's clock, so it would excuse a refused start in the past too. `WrongClocksTest` has such starts, through the library. Runs without a shift are as strict as before. |
| `SimReader.isCaughtUp` | After a random run failed, a reader need not catch up if `via` ties it to an address that its node has left. | Yes. `via` names addresses, and promises to read only through them, so it demanded what the library must not do. | Yes for all that is promised. What such a reader got is still checked, and one whose node moves and keeps its address must still catch up. |
| The known issue of a start in the future | It became a test that demands `CONFLICT`. | In part. It demanded no changes, which is wrong if the clocks are behind. | Yes. It demands the error of a reader, a join and a seek, and no error for a time that was never shown, or once it has come. |
| `braid.group.MemoryTest.aGroupCannotGrowMuchBeyondTheRoom` | A second Kafka group takes the room. | Outdated. It demanded the refusal that [kept a Kafka group from rejoining](bugs/workers-waited-after-a-resize.md). | Yes for Kafka groups. **No for the others:** their limit of a tenth is now a branch of its own, and no case of that class reaches its refusal. |
| `KafkaStartsTest`, two added topics | They demand offset 1, where they demanded none. | Yes. They demanded [the skip](bugs/added-topic-skipped-kept-records.md). | Yes. Both are exact. |
| `RestoreTest` | A move is accepted by `Anchor.acceptMove`. The backup has both that and the old file. | Outdated | Yes, with the same assertions. |
| Kafka's `RecoveryTest`, and the known issue of a rollback | The command stands for the file, in the set-up only. | Outdated | Yes |
| The known issue of the file `moved`, and `SimDisk`'s first birth of a file | They were removed. | Outdated. The product reads neither. | Yes. `MovedFolderTest` copies without times and demands the restore, and `RestoreTest` the refusal of the lost offset. |
| `DebeziumTest.killConnectWithItsPosition` | If the kill has cut Connect's file short, the test puts back a copy from just before it. | Probably. It demanded a replay where Connect may take a snapshot. [The cut was not seen](bugs/connect-lost-its-position-in-a-test.md), so the failure may have another cause. | Yes. The kill and the assertions are the same, a whole file is left alone, and the first kill still tests a start without a position. |
| `Reading` | An idle cursor may expire only behind more hand-offs than a stream keeps. | Too loose | Stricter. Its limits are the manual's, and `HistoryTest` has both sides. |
| `StopCheck` | Another stream's change no longer excuses an expiry. | Too loose | Stricter. It only removes an excuse. |
| The callbacks of `SimReader`, `SimTeam`, `Stopwatch`, `PruningTest` and the controller's `Team` | What they throw fails the run. | Yes. [Their checks were swallowed](bugs/checks-swallowed-by-callbacks.md). | Stricter. Two callbacks stay unwatched, in `PruningTest.work` and `Ward`, and neither has a check. |
| `OldRecoveriesTest`'s way back | It forgets the first stops, waits 20 s, and demands that there is no other. | Too loose | Stricter. The first stops are asserted before they are forgotten. |
| `UnevenTrimsTest`, `WrongClocksTest`'s expiry, `GroupCommandTest` | A restart, the year of both times, and one more phrase. | Too loose, or outdated | Stricter |
| `HttpCutTest`, `LostGroupsTest`, `FrontendTokenTest`, `SimFrontends`, `SimKafkaClient`, `SimKafkaProducer`, `Rig` | Helpers are shared or take one more argument. | No | Yes. Earlier callers get what they got. |

## Fourth review

A fourth model, which wrote none of these changes, judged each from its diff and from today's code. Unless a row says so, it did not run the earlier form.

| Test or promise | The change | Was the earlier form wrong? | As strict now? |
| --- | --- | --- | --- |
| `Disaster.allowForClocks` and `SimNode` | After random runs failed, a returning node may also stop if its message blames its clock, and the run's clock faults could have put it a second behind another's. | Outdated for a node with lost changes, which [cannot tell](bugs/writes-after-a-recovery-deleted.md) whether they are later than the recovery. It was right for a node that has lost nothing. | **Looser, and wider than the manual's rule.** It asks neither that the node has a lost change, nor that the other clock is the survivor's. A clock fault at any earlier time of the run will do, so it takes the node's word for the lag. A run without such a fault is as strict, and no check of data changed. |
| `KafkaStartsTest.norDoesItIfItIsDownAgainWhenTheGroupReturns` | It is expected to fail. | No. It guarded [a fix](bugs/second-outage-hid-new-records.md) that was undone for causing [a worse bug](bugs/forming-group-skipped-healthy-partitions.md). With that fix put back, its assertions hold. | **No: a silent skip is open again,** and the README lists it. The assertions are the same, but it ends at the missing refusal, and so does not show the skip itself. |
| The known issue of given-up nodes with slow clocks | The wrong clock is set right before they meet. | Outdated | Yes. `TwoHistoriesTest` demands the stop in the earlier case, with either side's clock wrong, and again after a restart. In all of these the survivor is up and the disks have room. |
| The known issue of a forgotten preview | The node misses the preview, where it had restarted since. | Outdated | Yes. `TwoHistoriesTest` has the earlier case, also with a power cut, and reads every write back. No test has a node that could not save the preview and has restarted. |
| The known issue of a hung disk | It became `HungDiskTest`, with the same load. | Outdated | Stricter. It allows a third of the heap, for its only data shard, and the node must catch up. The README's line went with it, though [a part is left](bugs/receipts-and-rows-ended-nodes.md). |
| The known issue of clocks that are set in turn | The catalog's leader is no longer among the first. | It could leave no clock to be set last. | Yes. Its assertion is the same, and must fail. |
| `LeftoversTest` | Each producer writes and closes as soon as it has connected. | No | Stricter. That reaches [a second loss](bugs/flood-without-acks-lost-records.md). |
| `LeftOutCatalogTest`, `DebeziumTest`, and the known issues' `rig/kafka.py` | Helpers are shared, one test is renamed, and a callback's name keeps its underscores. | No | Yes. Earlier tests have the same steps and assertions. |
| The promises of `docs/nodes.md` | A node with lost changes may stop if a clock is wrong, and `go-back` keeps the other side's settings. | No | **Weaker.** The first is a fix's cost, and the second [an open bug](bugs/way-back-drops-a-setting.md). |
| The promises of `docs/kafka.md` and `docs/storage.md` | With wrong clocks, a new group may skip and a start by time may expire. With `acks=0`, a producer that exits may lose what is in its socket, or more if many exit at once. | They promised more than the product does. | **Weaker.** The first two are known issues with tests. [The last](bugs/flood-without-acks-lost-records.md) is neither listed nor tested, and needs no failure, though the table above it promises each record then. |

## Fifth review

A fifth model, which wrote none of these changes, judged each from its diff and from today's code. It ran today's form of the first eight. Unless a row says so, it did not run the earlier form.

| Test or promise | The change | Was the earlier form wrong? | As strict now? |
| --- | --- | --- | --- |
| `SlowReadersTest` | Its draft allowed 32 MiB of a heap of 64, and failed. It now allows the rings' 16 MiB more. | Not shown. The manual's bounds, the rings and an eighth of the heap, come to 24 MiB. | **Looser, and it misses the peak.** It looks only 0.3 s after the readers have taken a page, and sees 33 MiB at most, or 229 without the fix. The same counter, read every millisecond under the same load, shows 167 MiB in mergers with the fix, and 470 with three times the readers. So [the bug](bugs/slow-readers-of-many-feeds.md) is fixed only in part. |
| `WorkersErrorsTest.anotherStreamsChangesDoNotHideAnExpiry` | Its case with links delayed by 110 ms is now a known issue, and expected to fail. | No | **No: [the bug](bugs/page-hid-a-streams-error.md) is open there,** and the README lists it. The steps and the assertion are the same. Delays of up to 90 ms get the error, but the test keeps only 15 ms, so it has lost its case of a refusal that comes after the page would have been sent. |
| `RestoreTest`, offsets of another history | One test asked the offsets' arithmetic for `CURSOR_UNSAFE`, and one took either of two errors. Both now ask the server, and demand `CURSOR_UNSAFE` below the end and `CURSOR_FOREIGN` beyond it. | Yes. The first held only if the lost history had drawn the lower shift. | Yes, and the second is stricter. Today's draws give each test another of the two cases. On one real node, librdkafka's fetch of either kind gets `TOPIC_AUTHORIZATION_FAILED` and no record. A commit of the higher gets `OFFSET_OUT_OF_RANGE`. One of the lower is stored, on purpose, and the group's next consumer gets the error. |
| `KnownIssuesTest.nodesThatLostNothingRejoinThoughTheirClocksAreBehind` | It cuts the power, where it killed the processes. | It depended on the random draws. The earlier form was run, and no longer shows the bug, which is not fixed. | Yes. Its assertions are the same, and it fails at its symptom. Nothing in it forces the state that the bug needs. |
| `WriterTest`, an idle session | It is kept, unless the shard may have forgotten it. | Yes. It demanded [a bug's cause](bugs/quiet-writer-not-told.md). | Stricter. It checks both outcomes, and `WritersTest` has a writer that a shard really forgets. |
| `LeftOutCatalogTest`, equal safe points | Both survivors are followers, and it asserts that their safe points are equal. | Yes. It was run without its fix, and passed. | Stricter. It fails without the fix. |
| `DoctorTest`, a cut between two nodes | Where a third node leads, the finding must name both. | Outdated. Such a cut [went unseen](bugs/safe-to-stop-with-followers-cut-apart.md). | Stricter. It names the node for each range of shards, where either would do. As before, any one finding is enough. |
| `WrongClocksTest.leapAndGoBackTo` | It waits for the lead to grow by half a year, not to be above that. | Only for a second leap, for which it would not wait | Yes. For a first leap it is the same. |
| `DebeziumTest`'s setup | `migrations.sql` runs through `psql`, and a copy starts only once the table of notifications exists. | The first was outdated: the file now commits, and the manual says `psql -f`. The second was a race. | Yes. No assertion changed. By the code, a copy that starts before that table exists ends with an error, and no test has that. |
| The known issue `wide-flood-ends-small-heaps` | It fills no disk, and its control has a larger heap. | Yes. Its control showed the bug too. | Yes. Its verdict is the same. It is listed as `sometimes`, so it need not show. |
| `KafkaSecurityTest`, a refused handshake | The client's id has a line end. | No | Stricter |
| `RestartTimesTest`, `FreeingRoomTest`, `LostBatchesTest` and `RepeatedCountsTest` | Helpers are shared with new tests. | No | Yes. Earlier tests have the same steps and assertions. |
| The promises of `docs/kafka.md` | Each record is saved only with `acks=1` or `all`. An offset beyond the end has two exceptions, and a producer's notice of a loss has one. | They promised more than the product does. | **Weaker.** Each is a known issue with a test. Of [three losses](bugs/producer-without-acks-loses-records.md) with `acks=0`, one is tested. |
| The promises of `docs/storage.md` | A start by time can expire after a leap that outlasted retention. On full disks, a size limit can take a file for each node where one would do. | No | **Weaker.** Both are costs of fixes. [The first](bugs/trim-in-a-leap-hid-expired-changes.md) is a known issue. [The second](bugs/size-limit-left-disks-full.md) is neither listed nor tested. |
| The promises of `docs/nodes.md` and `docs/backup.md` | `--force` without a preview gives up a stalled survivor. A newer folder that starts early can give a restored cluster its catalog. | They left that out. | **Weaker.** The first is a known issue. [The second](bugs/newer-folder-kept-a-lost-catalog.md) is not, and its test asks only that the nodes agree. |
| The promise of `docs/debezium.md` | Columns of some types are left out or become null, and the program cannot tell. | It promised more than Debezium does. | **Weaker.** That copy is wrong in silence, with no known issue and no test, and the README calls it exact. |

## Sixth review

A sixth model, which wrote none of these changes, judged each from its diff and from today's code. It replayed the seeds of the first two with both forms, and ran today's form of the next two, with added printing. It only read the rest.

| Test or promise | The change | Was the earlier form wrong? | As strict now? |
| --- | --- | --- | --- |
| The simulation's `Relocation` | The old process need not stop if the new one may be refused, is down, and no running node has it as the old one's replacement. The scenario then kills the old one. | Yes. Only a replaced process must stop. With seed 6002352 the node had no replicas left, so the scenario did not wait for the new process, and no running node admitted it. | Yes wherever a running node knows of the replacement, the new process runs, or the two nodes share a shard. **Slightly looser than needed:** it does not ask a node that is down, as one was with that seed, nor why the new process is down. |
| The simulation's record of layouts | After a recovery of the catalog, a layout with a later stamp replaces the known one of its version. | Yes. With seed 6100827 it kept a layout whose stamp was beyond the survivor's log, and judged readers of the new history by it. | Yes without such a recovery, and the checks of readers are the same. **Looser than needed after one:** it does not ask whether the known layout was lost. A later stamp for one that was kept, or made since, would be believed too, and show only if a reader's record contradicts it. |
| `SlowReadersTest`, a burst beside a stalled shard | Its draft checked the memory after the readers had caught up, and failed. The check now comes before that. | No | **Looser.** The limit is 48 MiB. A node holds 29 in the stall, and 53 afterwards, which nothing checks. [The bug](bugs/mergers-credit-has-no-sum.md) is a known issue, but that one's test has 1,500 readers for these 300, no stall, and a limit of 64 MiB. Each reader must still get everything. |
| `WorkersErrorsTest`, an outage | New, and changed before its first commit. Two of the first 30 pages may take over 200 ms, and none of the next 30. | Not known. The draft was not committed. | It cannot be compared with the draft, and no earlier case was weakened. **It has slack:** each case has one slow page, of 1.05 or 2.05 s, and it counts slow pages without limiting their length. |
| `WorkersErrorsTest.anotherStreamsChangesDoNotHideAnExpiry` | It gains a delay of 60 ms. | No | Stricter. It again has a refusal that comes after the page would have been sent. The case of 110 ms is still a known issue. |
| `SlowReadersTest`, readers that start behind | It looks every millisecond, also while readers open, and ends once all have everything. | Yes. It missed the peaks. | Stricter, with the same load and limit. It sees 43 MiB of the 48 allowed. |
| The known issue `wide-flood-ends-small-heaps` | It was removed with [its fix](bugs/wide-flood-ends-small-heaps.md), for `WideFileTest`. | Outdated | Yes for the cause that was found. **Narrower:** the flood on real nodes passed once, and is no longer a test. |
| `LostHistoryTest`, a writer's second loss | It is renamed for the part that is still open. | No | Yes. Its steps and assertion are the same, and must fail. |
| `DebeziumTest`, `WriterTest` and `TwoStreamWorker` | Helpers are shared, and a reply has one more field. | No | Yes. Earlier tests have the same steps and assertions. |
| The promise of `docs/client.md` | `WRITER_FORGOTTEN` can also mean that writes may be lost, if the shard had refused or forgotten the writer. | In part. A forgotten writer could get it needlessly before. | **Weaker:** a refused writer that lost nothing now gets it too. That is [a fix's cost](bugs/quiet-writer-not-told.md), and a known issue. More real losses are told. |
| The promises of `docs/debezium.md` | Values that were lost in silence are copied, or stop the copy or the connector. The README no longer calls the copy exact. | Yes. They left out some losses. | Stricter against a wrong copy. **Weaker** in that an array of nulls alone, which was copied rightly, stops the copy, and one failed conversion stops all tables. [Two silent losses](bugs/copy-lost-values-of-some-types.md) remain, as a known issue with a test. |
| The promises of `docs/promises.md` | The results are those of 0.5.0, in which `slow` failed. | Outdated | Yes. No promise or check of the audit changed. The 3 s limit stands, and [its breach](bugs/narrow-link-held-a-writer.md) is a known issue with no test in CI. That `broad` can fail without spare cores is still in the README. |
| The promise of `docs/http.md` | Later pages do not wait for a stream that has been silent for 1 s. | No, but keeping it starved the other streams. | **Weaker,** as [a fix's cost](bugs/down-shard-starved-a-worker.md). A returning stream's error can come a few pages late. The test asks only a second after the cluster has healed. |
| The promises of `docs/backup.md` | A newer folder with replicas that runs before the restored cluster serves can bring lost changes back. | They left that out. | **Weaker.** It is [a known issue](bugs/added-node-returns-with-lost-replicas.md), with tests that are expected to fail. |

## The round's scripts

The round began with a script for each known bug, which fails while its bug shows. These eight were thought to be wrong. A model that wrote none of the
product's changes ran each, and replaced six. Each script as it now is fails on 0.4.0, and passes on 0.5.0 with its trigger and without.
For the four of `connectors`, what makes the difference is the manual, not the code.

| Script | Why it failed | What the replacement demands | As strict? |
| --- | --- | --- | --- |
| `connectors/05` | It gave MirrorMaker the settings of 0.4.0's manual. With those, a topic with its own retention [still stalls the mirror](bugs/one-topic-stopped-a-mirror.md). | With the lines of the release's manual, all records of both topics are copied. | Stricter in its check, which left out the second topic. **The promise is weaker** by one more setting, with which 0.4.0 passes too. |
| `connectors/11` | It used MirrorMaker's defaults, with which a mirror from a former target still fails at its start. | With the manual's setting for that case, it runs and copies all. | Yes in its check. **The promise is weaker:** the defaults no longer do, and 0.4.0 passes with that setting too. |
| `connectors/15` | It used the defaults of Kafka's producer and broker, which still refuse a value of 1 MiB with its headers. | With the manual's two limits, that value arrives whole, and so does a later record. | Stricter in its check, which compares the value. **The promise is weaker,** in the same way. |
| `connectors/08` | The manual no longer turns changelogs off, so the join is refused, and the script waited for results. | A join that is built as the manual says matches every row. Or each instance exits with the reason and no result, and the manual says that it will. | Yes against a silent wrong answer. **No for a join that works:** that promise is withdrawn, and [the bug is open](bugs/streams-without-changelogs.md). |
| `kafka/16` | It ignored a consumer's errors, so it waited for ever behind [the new one](bugs/kafka-earliest-skips-kept-changes.md). | The consumer gets every kept key, or the error and no record. After the error, a feed with a stream for each shard gives exactly those keys. The trim must have happened, and the control may get no error. | Yes against a silent skip, and it compares keys, not counts. **Looser in that an error will do.** |
| `record/01` | It read each stream across a move to learn where a key is, and `tail` now [stops at a hand-off](bugs/tail-passed-a-hand-off.md). | The same, with `--pass-hand-offs`. Those reads must succeed. | Yes. The reads under test and their check are unchanged. |
| `library/14`, `library/15` | Neither is wrong. Both passed here, and why they had failed is not known. | They are unchanged. | Yes |

`connectors/02`, `04` and `12` later ceased to run, since their rig leaves out the manual's `migrations.sql`, which now sets the replica identity. With that step added to the rig, and nothing else changed,
all five Debezium scripts pass. No review has checked that change.

The testers' recorder was outdated too. Its checker now takes a jump of Kafka's offsets by any multiple of 10<sup>7</sup>, and the mark of the first layout in the cursor
of a reader that asked for that layout.

## HTTP workers in 0.6.0

[Pages no longer wait for every stream](workers-errors.md).

| Test | Change | As strict? |
| --- | --- | --- |
| `WorkersErrorsTest`, three tests of an expiry | The error must come within 2 s under load, and then stay. It had to come with the first page. | **No, by design.** One case still demands the first page. The case of 110 ms is back among them. |
| `WorkersErrorsTest`, an outage | No page may take over 200 ms; two might. It has cases with `until_now`, resizes and no catalog. | Stricter. |
| The known issue of pages in an outage | The script is deleted. `WorkersErrorsTest.norIfTheBacklogSpansResizes` replaces it. | Stricter, but simulated. |
| The known issue of a worker that joined anew | Now in `AbandonedWorkTest`. | Stricter. Any error would do, and now its read must get `FENCED` and its join `CURSOR_UNSAFE`. |
| The known issue of epochs | Now in `EpochsTest`, which pins the limit and its remedy. | It demands a higher epoch only if a worker names a minimum or outlives the restore. |

## Review of 0.6.0

A model that wrote none of these changes read the diff of every changed or deleted test, checker and script. It ran an earlier form only where a row says so.
Changes that are not listed are mechanical or stricter.

| Test or check | Verdict |
| --- | --- |
| `TableTest`, feeds of whole shards | **Looser by design:** even streams need a common multiple of shards and streams as partitions. **Tightened** from their product to the least such multiple. |
| `TopicDoctorTest` | **Weaker by design:** a feed of seven streams no longer matches a new table of seven. The doctor must now name it. |
| `KafkaStartsTest` | Stricter in an outage, where an offset beyond the end was given out. An old release's offset now pins a limit. |
| The simulation's sarama without an offset | No looser. The excuse needs a trim or a loss, and such runs had no Kafka group. |
| The simulation's earliest offset after a loss | As strict. It ignores the era, and still demands position 0. |
| The simulation's times over HTTP | Stricter, but a time no longer had to follow from its stamp. **Restored** beside the new check. |
| The simulation's databases | **Needlessly looser.** Every worker named a minimum epoch, which would hide epochs that fall without a restore. **Restored:** they name one only after a loss. |
| `SpreadingTest` | As strict. A deposed leader can now ask through others, so its refusal needs a full cut. |
| `GivenUpNodesTest`, `UnfinishedTakeoverTest` | As strict. Run without their new steps, each fails in its set-up: the survivor lacks the feed, or has no safe point. |
| `TwoHistoriesTest`, `WayBackTest`, `LostFactsTest` | Stricter on data, since the salvage must be exact. **Weaker by design** in that nodes no longer rejoin unasked. Two tests went with the files that they were about. |
| `AddedNodeTest`, `NewerFolderTest`, `RestoreTest`, `SoleCopyTest`, `MovedFolderTest` | The same: a newer folder always stops, and a restore needs a command. |
| `LostBatchesTest` | Stricter. The loss is told one batch earlier. |
| `EpochsTest`, `KafkaLimitsTest` | They pin limits that were expected failures. The scripts with real kafkajs and a real spread key are gone, so nothing shows if a client changes. |
| `WorkersErrorsTest`, expiries | **Looser by design.** Run, five cases get the error with their second to fifth page, within 1.25 s. **Restored** for a stream that was down, which gets it with the first. |
| `WideRetriesTest` | Stricter. It demands the first stamp, and still no guessed number. |
| `CutFollowersTest` | **Looser by 2 s,** but it was wrong: its wait for health took no time. Run, status is right 36 ms after the cut ends. |
| The groups' `MemoryTest` | **Looser.** It had allowed about 60 groups too many, and then any number. **Restored** in a second test, with a bound of 50, for nodes that have heard from each other. A faster burst can pass the limit by more. |
| `LingeringTest` | **Another trade:** exited producers lose nothing, but can keep new clients out. |
| Twelve other scripts of known issues | Each has an ordinary successor. Those for `acks=0`, Streams and MirrorMaker run on real nodes. Eight are now simulated, which is narrower. |
| `TwoFailuresTest` | It pins two limits that were expected failures, and also demands that nothing is lost. One was a script on real nodes. |
| `RestoredGroupsTest`, `LostGroupsTest`, `AbandonedWorkTest`, the audit's `StopCheck` | Stricter on silence: any group that got a lost change must stop. **Looser by design** in that one which lost nothing may stop too. |
| The simulation's worker whose group was lost | It joins again, and is then owed the error. Its first error is `NOT_FOUND`, so nothing is silent. |
| `ExpiryTest`, a trim on full disks | The former expected failure passes, and is stricter. A harder case has its name. |
| `ReaderLimitsTest` | The assertions are the same, but one test must now run first, since workers keep their streams open. |

### What had been eased in 0.5.0

| Easing | Strict again? |
| --- | --- |
| Any known issue may break a promise | Yes |
| A revocation may take 60 s on a node that is cut off | No. Such a node cannot hear of it. |
| Kafka groups may be refused, or be gone, after a loss | In part. Only a group from the last 10 s may be gone, and one that got a lost change must be told. A join shows no position, so any may be refused. |
| The audit passes though `broad` expires | Yes |
| Kafka's `earliest` may fail under a size limit | No. The error replaced a silent skip. |
| A group's second outage, and a refusal behind 110 ms links, were expected to fail | Yes for the first. The second passes, with 2 s. |
| `SlowReadersTest` allows 48 MiB | No. The bug is open. |
| The simulation's excuses for clocks, datings, starts by time and layouts | Yes, except that a start's stamp may follow any dating. A new check says what it may pass over. |
| No random run had unnoticed rollbacks of stopped nodes, or librdkafka's path | Yes |
| Producers other than librdkafka may fail 15 batches | Mostly. `ProducerRecoveryTest` demands exactly one. **Restored** for Java's client in `KafkaProducersTest`, except in two of its six busy cases, which were run and still need over seven batches. |
| The journal's files are not counted, and no wide flood runs on real nodes | The files are counted, at real sizes. The flood is still no test. |
| Mirrors need extra settings, and a join of Streams is refused | No. The causes remain. |
| The audit takes jumps of offsets in steps of 10<sup>7</sup> | Yes, for the smaller jumps. Each must be 10<sup>13</sup> or more, and the same for all changes after a loss. |

## Changed while fresh seeds were traced

| Test | Change | As strict? |
| --- | --- | --- |
| `SimTeam` | A worker with own cursors joins again after `NOT_FOUND`. In seed 2400246 at 4c6e8a3a a rollback took the group, both workers ended so, and nobody was left to bring the database's lost cursor. | Yes. The rule that the team must be told is unchanged. |
| `ExpiryTest.aChangeOfAPartitionThatHasLeftExpiresNoCursorThoughItIsTrimmedInHaste` | Its story now passes, as `norIfItIsTrimmedOnFullDisks`. The test that is expected to fail has disks that stay full, and a power cut. | Yes. The new one also demands that an earlier cursor expires. |
| `StandingGroup` | A coordinator may also call a checkpoint expired once a leader has trimmed a later change of the feed. In seed 2001970 it had, and a read was still served for under 400 ms. | Yes. A change after the checkpoint must really have been trimmed. |

## Review of 0.6.1

A model that wrote none of these changes read the diff of every changed test and checker. It ran an earlier form only where a row says so.
Changes that are not listed are mechanical (ports, signatures, shared set-up) or only add cases or checks.

| Test or check | Verdict |
| --- | --- |
| `KafkaProducersTest`, busy producers | **Looser than the manual.** Two seeds are back, but the new bound of five for each node counts rounds of writes, and a round can be several batches. Run, a partition failed up to 49 batches, where the manual's allowances add up to 41. **Restored** beside it as a count of batches, which is expected to fail. The excess was not traced. |
| `FreeingRoomTest.fillWithHistory` | **Needlessly looser.** It filled every disk to the last byte, which made "is full" trivial. **Restored** for ordinary disks. Run in its old form, a disk that copies on write keeps 7,930 bytes, and its node is behind and not ready, but not called full. The real threshold is 512 KiB, so that demand was wrong for these small windows. A new case shows that retention frees that disk too. |
| `SimHttpReader`, starts by time | As strict. A start may lie before its time, but then no acknowledged write may follow it (unless the run has a loss). Stricter in that a start in the past misses no later write. |
| `ConsentTest`, an equal log | As strict. It blocks the repair so that the history stays damaged. A new test covers the repair and demands all 500 changes. |
| `LostFactsTest`, two tests | The same assertions, but **narrower by design:** a node that is down throughout an announcement now needs an empty folder. Run, all three old cases fail: that node stays lost, or the wait never ends. This costs availability, and the manual says so. |
| `NewerFolderTest`, the outvoted founder | As strict. Two tests replace it, with and without a saved record. The node refuses commands instead of stopping, with the same advice. |
| `TwoHistoriesTest`, five voters | As strict. Only the way to five voters differs. |
| `SoleCopyTest`, a missing journal | As strict. The refusal must name the stronger consent. |
| `JournalTest`, `SparesTest` | Looser by exactly the 20 bytes of a file that every node now keeps. |
| `KafkaLossesTest`, `LostGroupsTest`, Kafka's `RecoveryTest`, `KafkaGroupLog` | Stricter on silence: a group stays stopped until it is resumed. **Looser by design:** a member that lost nothing no longer crosses the gap by itself. |
| The audit's `StopCheck` and `LossScenarios` | **Looser by design,** in the same way, and only across a loss that did not spare every partition. The new step checks the groups that are listed as stopped, and does not demand that any is. |
| `AbandonedWorkTest` | As strict. It demands another exact error. |
| The simulation's `Traffic` and `SimKafkaProducer` | Harder workloads, with **a broad excuse:** once a producer has cut one retry anew, one kind of refusal is allowed in all its partitions for the rest of the run. Only the new kinds of producer have it. Every seed's story differs, and no sarama writes through a series of losses. |
| `LossSeries`, `Restorer`, `SimHost`, `SmallHeapFixture` | Stricter: reused names, newer folders, and no survived bug. |
| `ToldWritersTest` | Stricter on repeats: one more batch must be refused until the refusal has arrived. |
| `WritingTest`, a retry that others have passed | Stricter. Only a client that is known to keep its numbers is told "saved". |
| `LimitsTest` | **Looser by design:** a write request may have up to 100 MiB. Any other is still closed above 8 MiB. |
| `KafkaWatermarksTest`, `ReadinessTest` | As strict, for the new message and structure. One count of looks fell to 0. |
| `KafkaHeadStartTest` | Stricter. The expected failure must pass. |
| `EventfulUpgradeTest`, `UpgradeTest`, `StoredFormatsTest` | Stricter. The exceptions are for the added release only, and it is asserted which groups are stopped. No stored line was removed. |
| `DebeziumTest`, HTTP's `ManualTest` | As strict. They fail sooner when a program hangs or ends. |

## Two scripts of known issues

`kafka-group-stands-still-after-suspension` could not run once new Kafka groups stayed stopped after a recovery. It now runs `group accept-new`, as the manual says; its verdict is unchanged.
`empty-node-at-a-new-address-never-joins` showed its bug in two runs of three, so it is listed as `sometimes`.

## Review of the changes after 0.6.1

A model that wrote none of these changes read every hunk that removes a line of a test or checker, and every deleted script. It ran no earlier form unless a row says so. Changes that are not listed are mechanical or stricter.

| Test or check | Verdict |
| --- | --- |
| The two scripts above | The first was as strict. `sometimes` was **looser,** since a fix would go unnoticed. Both are deleted, with their bugs. |
| kafka/06's expected failure in `PlainProducersTest` | Right, since its fix was undone. The checks after its symptom do not run. A second fix and its test came and went. |
| `AllLimitsTest` | **Overwritten** by another test of that name, which lacks the layout of 100 MB, the long prefixes and the 7,000 groups. **Restored** as `LongestListingsTest`. |
| `SimHttpTeam` | Two narrow excuses, both right. A page owes all changes only if no second worker was hired before its answer. A whole feed's commit may get `NOT_FOUND` only after an unnamed rollback. |
| `SimTeam`, `SlowReadersTest`, the groups' `MemoryTest`, `WorkersErrorsTest`, `member.go` | Stricter. |
| `SuspendedTokensTest`, `StoppedGroupsTest`, two survivors | **Reversed by design.** Their agreement was no proof, so a needless stop is now demanded. |
| Recoveries in `LaggingNodeTest`, the audit and the rig | As strict. They make the new permit, and a new test demands the refusal without it. |
| `SoleCopyTest`, `LostBatchesTest` | The same assertions. Each needs a harder fault to reach them. |
| `KafkaStartsTest` | As strict on skips. A commit beyond the end is now refused, and stored ones of old releases are still covered. |
| `LeftoversTest` | It pinned a hang-up that lost writes. The doctor's and the log's checks stay. |
| `FlinkTest` | Stricter with the manual's new start. **The promise is weaker:** the default start is still expected to fail. |
| `DebeziumTest`, `StreamsTest`, `ReplicaTest` | As strict. One forced order has moved to `ReplicaTest`. Its killed copy now waits for a commit first, which is **narrower.** |
| `FuzzTest` | Stricter, but for SASL's requests, which need no answer also on plain nodes. |
| The command line's `MemoryTest` | **Easier:** two floods now read while they send, since a node may close a client that does not. |
| `ReaderLimitsTest` | The same limit, from `latest`. |
| `NativeSecurityTest`, `KafkaSecurityTest` | As strict, for the new rule on groups. A revoked client's close may repeat the refusal. |
| `LimitsTest`, `EventSourceTest`, `StalledReadersTest` | As strict. The limit is asked at a path that it still covers, on a new connection, and after the node has seen the hang-ups. |
| `ProxyTest` | As strict. The Python program now retries, and its next line must be the next change. |
| The simulation's `Reading` and `Loss` | **Looser, narrowly.** A read until now needs no error if it ends where its stream has no lost shard, and began before any recovery of those was answered. Until then their nodes could return. |
| `EpochsTest`, `KafkaLimitsTest` | As strict. Four pinned limits are now expected failures. |
| `stored-formats.txt` | A class's name. No field has changed. |
| Seventeen scripts of known issues | Deleted for ordinary tests or other expected failures. Many successors are simulated, which is narrower. They were not compared one by one. |

### The proofs

Each was read, and no refutation was built.

| Proof | Verdict |
| --- | --- |
| [Kafka offsets after an unnamed rollback](unnamed-rollbacks.md) | It holds for a client that brings only an offset. **Not for a group's member,** which also brings its id. If a cold start ended all memberships and refused their commits, they would resume at the stored commit, at the cost of repeats. |
| [Tokens after an unnamed rollback](rights-that-end.md) | It holds. |
| [Lookalikes](lookalikes.md): given-up nodes, a lone founder, empty founders, a drill, the absent voter | They hold. |
| A newer folder in a restore | **Incomplete.** Besides keeping or dropping the longest log, nodes could stop and ask if it has a cold start that both others lack. A restore has an operator at hand. |
| An announcement after a power cut | It holds only for today's command. The operator knows which shards are meant. |

## Review of the round's last session

A model that wrote none of these changes read every hunk that removes a line of a test, a checker or a fault model. It ran an earlier form only where a row says so. Changes that are not listed are mechanical or stricter. Its own repairs are checked [below](#second-reading-of-the-last-repairs).

| Test or check | Verdict |
| --- | --- |
| `QuietStreamsTest` | **Overwritten** by another test of that name. Its two tests are **restored** as `PassedOverPartitionsTest`, and pass. |
| `SlowUplink` | The old model was wrong: a rival of microseconds slowed all of a long message. But the new one was **too loose,** since any number of short flows each got the whole cap. **Repaired:** a short rival costs the time that it has left. `NarrowLinksTest` passes so. With the old model it passes at its first rate, and fails at the lower one that was added. |
| `SimConnection` | Milder, and right: a socket shows a message's first bytes before its last. |
| `PinnedTablesTest` | **Looser.** Its expected failure came from a refused fetch, and a lost record would have done as well. **Repaired:** both records must be read, and only the offset may differ. |
| `LateAtTheGateTest`, 2 s to 5 s | **Looser,** though 2 s was only a guess. **Restored:** the longest pause is now 1.3 s. |
| `StarvedPartitionsTest`, 200 ms to 150 ms | **Looser.** What was wrong was the client's 5 s of patience. **Restored** with a stock client's 30 s. The fetch takes 6.0 s. |
| `SimKafkaClient.anyNode` | As strict. It had picked from an empty list when all nodes were down. |
| `Times` | **Looser, narrowly,** and the old rule was wrong. It would miss a node that dates a new saving by exactly a lost shift. |
| `SettingsTest` | As strict. The old form was run and fails, wrongly: it left a week on record, which the cluster must adopt. |
| `FullClusterTest` | As strict. The old form was run, and fails only its precondition, in the case with most room. |
| `CostTest` | **Looser by design,** for the mark's new syncs. Those are bounded on one node only. The other bounds stay. |
| `IntakeOutagesTest`, `StalledShardTest` | As strict on order, and nothing could pass the old expected failure. The newer write may now wait. The test of a withdrawn batch's neighbours went with withdrawal. |
| `LookalikesTest`, `ForgottenEpochTest`, `KafkaStartsTest`, `WorkersErrorsTest` | Stricter, each with a narrower expected failure. An announcement spares shards only with `--shards`, so the old test would still fail. |
| `MirrorMakerTest` | As strict. Only the producer to Apache Kafka has changed. |
| Three scripts of known issues | Their successors are simulated, which is narrower. |
| `PartitionReading`, `KafkaGroupLog`, `SimTeam`, `FuzzTest`, `MemoryTest`, `ReaderLimitsTest` | Stricter. |

| Argument | Verdict, by reading |
| --- | --- |
| [A running follower's log is safe](bugs/kept-record-changed-its-offset.md) | It holds, also with absent voters, four voters and unsaved votes. So does the limit for a restarted survivor. |
| [Reads without an entry](bugs/polls-used-up-full-disks.md); [one newer folder](bugs/newer-folder-among-backups.md) | They hold. |
| [A loss takes an election](bugs/announcement-spared-two-rolled-back-disks.md) | It assumes that a paused leader does not go on in its old term. Six simulated attempts at that each had an election, and were covered. |
| [Two newer folders](lookalikes.md) | **Incomplete.** After a backup of stopped nodes they have a cold start, in a term that the third, a present voter, never saved. Nodes could stop and ask, as they do for one. It holds for snapshots of running nodes. |
| Workers' epochs, and Kafka records before the error | They hold. |
| [Unnamed rollbacks](unnamed-rollbacks.md) | It holds for HTTP clients and the retention. For Kafka's members it is a failed attempt, and **leader epochs are left to try.** |
| [Damage in the last 0.25 s](bugs/power-cut-hid-damage.md), [a lost refusal](bugs/refusal-lost-before-a-new-epoch.md), [a null sequence](bugs/late-retry-lacks-sequence-numbers.md), [trims without the catalog](bugs/trimmed-by-stale-settings.md), [Kafka's `earliest` under a size limit](bugs/earliest-was-silent-about-size.md) | **Costs, not proofs.** Each names a fix that was not built. |
| [A spread key](bugs/spread-key-unnoticed.md), [a plain producer beside a dead shard](bugs/plain-producer-stalled-beside-a-dead-shard.md) | They hold for bounded state, and for one connection. A guard in the shards, and a broker for each shard, are left to try. |
| [A backfill](bugs/backfill-changed-places.md), [a group with no commit](bugs/group-without-a-commit-skipped.md), [a revived certificate](bugs/restore-revived-an-ended-certificate.md) | They hold. |

## Second reading of the last repairs

A model that wrote none of these changes read them.

| Test or model | Verdict |
| --- | --- |
| `SlowUplink` | Stricter than the form before it, and right. Every busy rival now costs something, and one with over 0.5 ms left costs what it did in 0.6.0. Only a rival that ends sooner costs less than then, and it cannot take more of the link than it has left. |
| `LateAtTheGateTest`, `StarvedPartitionsTest` | Stricter. The first limit and the first delay are back. The patience of 30 s is a stock client's. |
| `PinnedTablesTest` | Stricter. A lost record or a refused fetch no longer passes for the symptom. |
| The command line's `FuzzTest` | As strict. Only a secured run skips a frame, and only one that decodes as a whole `RecordRestore`, which that run never made on purpose. Unreadable frames are still sent, and plain runs send all. So no secured run fuzzes that request. |
| `MirrorMakerTest` | As strict. All five uses of that producer write to Apache Kafka. The copy must equal a source that is first seen to have all 2,000 records. The cause of the failure is still only inferred. |

## The eased checks, once more

The ids are those of [the account](account-of-the-round.md#checks-that-were-eased). No second reader has seen these changes.
The audit's were tried on planted faults in `LossTest`, and on five earlier records of real losses, which pass.

| Check | What was done |
| --- | --- |
| EA3, `ReadCheck` | **Stricter.** A reader of lost changes may get no write, of any partition, that was sent after the last recovery command was answered. In one record that took 27 s off the excuse. |
| EA4, `GivenUp.mayHaveLost` | Unchanged, and no wider than the promise: nothing is given up before the first recovery. In four records no lost write was acknowledged that late. |
| EA5, `AnswerCheck` | **Stricter.** Writers of all three protocols must be told, and before a write is acknowledged that was saved after the loss in a partition where they lost one. The first form also counted writes from before the loss, and was wrong: librdkafka sends one table partition's keys to several of Kafka's, which have no common order. |
| EA6, `LossScenarios`, `AnswerCheck` | **Stricter.** Kafka's error must be the manual's, and no write may fail 15 s after the cluster is healthy. In the records the last was sent 3 s after. The audit cannot count batches, which `KafkaProducersTest` does. |
| EA7, `StopCheck` | Unchanged, since its cause stays. It is now a known issue. The two tests that demanded the needless stop and errors are expected failures, so they still notice if those end. |
| EA13, `StandingGroup` | Unchanged. Its one worker has every stream, so a trimmed later change of the feed is what the promise calls expired. |
| EA15, `RivalHistories` | **The excuse is gone.** None of 2,500 runs with two recoveries needed it. They found [another bug](bugs/unformed-catalog-shifted-no-shard.md). |
| EA16, `Relocation` | Unchanged. That both stop is a known issue with an expected failure. An old process that nobody has replaced breaks no promise. |
| EA17, `Loss.isNewTo` | Unchanged. It excuses a write only if no shard in which the reader differs had been recovered when it was sent, and until then the reader has lost nothing. |
| EA18, `SimKafkaConsumer`, `PartitionReading` | **Stricter.** A jump, and an earliest offset other than 0, must be 10<sup>13</sup> or more. The higher offset of a kept record is a known issue. |
| EA19 | Keys in different partitions are now a known issue with an expected failure, and the promise covers feeds again. `LingeringTest` still pins the bound on exited producers, whose effect is listed. |
| EA20 | `FloodsTest` has the wide flood on real nodes. **Six scripts are back:** kafkajs, a spread key, Streams' backfill, an unnamed rollback, two close failures, and a recovery beside a majority. Each showed its bug once, and passed its control. The backfill now names a hashed table, since Kafka's new topics are pinned. Three more are of fixed bugs, and stay deleted. |
| EA21 | `FencesTest` is **stricter:** the node must save its copy by itself. The other four are unchanged. `CutFollowersTest` and `TickTest` bound nothing that is promised, `ReaderLimitsTest` only orders its cases, and the cut file is Connect's own fault. |
| 0.5.0's revocation in 60 s | Now a known issue with an expected failure. |
| 0.5.0's others | Groups are EA7, jumps EA18 and the flood EA20. The 48 MiB and the left-out seeds were mended before. Kafka's `earliest` under a size limit, the slow stream's expiry, unnamed rollbacks, mirrors and joins are known issues with expected failures. A start's stamp may still follow any dating. |

## Second reading of the last session

A model that wrote none of these changes read each from its diff, those of the section above too. It ran no earlier form, and not the audit. Tests that only gained cases or assertions, or follow a new signature, are left out.

| Test or model | Verdict |
| --- | --- |
| `GroupSetbacks` | **Looser.** A group with its own cursors may now be refused with no lost drop, at `latest` or any age. The old rule cannot hold beside [the fix](bugs/lost-drop-changed-a-start.md), since the survivor is the same with and without a lost drop. No skip is excused, and `earliest` is still never doubted. **Repaired:** what it no longer demands is an expected failure in `NewGroupsTest`, and a known issue. |
| `UnevenTrimsTest.soIsOneWhoseRemoved…` | Stricter for tables. **Looser** for a feed with a stream for each shard, whose expected failure went though nothing had changed for it. **Restored** beside the new test. |
| `ToldWritersTest`, now an expected failure | **Looser.** One of its two errors could end unnoticed. **Repaired:** both writers are told, or neither. |
| `StoppedGroupsTest`, now an expected failure | As strict. Both groups must stop, or neither. |
| `LookalikesTest`, two newer folders | As strict. The old form is fixed, and a plain test in `UnevenBackupsTest`. The absent node had no test, and has one now. |
| `KafkaMembersTest` | As strict. The cut link now holds the join's second request, the only one that can fence. A new test holds either, on an open connection. |
| `SoleCopyTest` | Stricter. A consent follows a refusal, as the manual has it, and a refusal must repeat. |
| `SalvageCommandTest`, a wait before the kill | The same assertions. A node that is killed between being ready and deleting `no-news` now fails its salvage aloud, which [is a recorded cost](bugs/salvage-of-a-refused-node-found-nothing.md). |
| `UnevenBackupsTest`, `FreeingRoomTest`, `SlowSurvivorTest`, `KafkaStartsTest`, `ReplicaTest`, `KeyOrderTest`, `Wire`, `Shop.java` | As strict. Helpers were extracted or gained an argument, with the same steps. |
| `FencesTest`, `RivalHistories`, `PartitionReading`, `SimKafkaConsumer` | Stricter. |
| `SimDisk` | A new fault, which only one test uses. |
| The audit's `AnswerCheck`, `ReadCheck`, `LossScenarios` | Stricter. Each only adds a condition or shortens an excuse. The 15 s are not exact: the last round of waiting may end later. |
| The audit's `LossTest` | As strict. Three older cases changed so that each breaks only the rule that it is about. |

| Promise | Verdict |
| --- | --- |
| Revoking closes a token's connections | **Weakened, and not kept:** the revoking link [reads later changes](bugs/revoking-the-token-in-use-failed.md). **Restored** and listed. |
| A shard remembers 10,000 writers | **Weakened** to "if the heap allows". **Restored** and listed. |
| Hidden feeds are refused alike | **Narrowed** to their names. **Restored.** The bug was listed already. |
| A reader of idle partitions costs no I/O | **Weakened** by a cut of words, which also took the heap's growth by windows. **Restored.** |
| A group with its own cursors never stops | Replaced by the fix above. The new words stay, since workers need them, and the needless refusal is listed. |
| Kafka's consumers are refused after a trim by size | Restored by its fixer, with one exception, which is listed again. |
| The known issue of a size limit on cut-off full nodes | **Removed too early.** It [still loses files](bugs/size-limit-left-disks-full.md), and is back with a test. |
| A Kafka group that assigns at `latest` goes on after a restart | The manual now allows an error under a size limit. Those words stay, and the [needless error](bugs/second-worker-from-earliest-was-not-told.md) is listed. |
| A node that refuses to start "changes nothing" | Cut, and kept in substance. It makes an empty file, and removes an early consent. |
