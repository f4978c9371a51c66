# A second reading of the tests that changed after 0.6.1

**Problem.** The fixes of the known losses and wrong answers replaced or removed tests, since several designs refuse what a test had demanded. A test can be eased that way
without anyone meaning to. So a reader who wrote none of the fixes compared every changed test, checker, fault and fixture with its version in 0.6.1.

## Found weaker, and made strict again

| Test | Verdict |
| --- | --- |
| `ConsentTest.noShardIsMovedToANodeThatIsListedAsWaitingForOne` and the story of the overruled recovery | Deleted and shortened, which hid a bug. While a returning node could not compare one shard, the catalog waited for that node with one copy, though a third node was ready. `Census.isStuckAside` now counts that copy as stalled, and `LeftOutNodesTest` runs the whole story again. |
| `OneTimeTest.shardsGoOnIfTheCatalogsLeaderDiesInTheMidst` | It had stopped writing in the midst. It writes again, and demands that each write is saved and dated within the times that the clocks showed. My first demand, the clocks' last setting, was wrong: a leap is doubted for a moment. |
| `TwoHistoriesTest.aCatalogThatMadeATableAfterItWasGivenUpIsSaved` | It had stopped looking for the table's change. It finds it again. |
| `NewerFolderTest`, the restored node that was killed | Its second recovery was repeated after any error. Only `CONFLICT` is now allowed. That the newer founders stop later follows from the wait of an only voter. |
| `ReturnAfterRecoveryTest`, the catalog without shards | The request about dates had gone. Its successor is sent now. I expected the old refusal, but the catalog accepts it, rightly, since it dates nothing any more, and the cluster still heals. |
| `CopySignalTest` | Two cases ran only with the heartbeat's query off, which no user does. Both stories now also run with the manual's settings. |
| `AlignedTopicsTest` | It made the usual topic first, so the old test's own order still fails. That order is back as an expected failure and a known issue. |
| `UnevenTrimsTest`, all that a size limit has kept | It demanded less, and the old behaviour remains: Kafka's offsets do not lead to kept records among removed ones. It is back as an expected failure and a known issue. |
| `UnnamedRollbackTest`, HTTP writers | It uses renewed ids, so the old case of a writer that keeps its first id still fails. It is back as an expected failure and a limit. |
| `LeftOutNodesTest`, the wholly full disk | It no longer demanded a rejoin. That demand is back as an expected failure and a limit. |

## Found as strict

| Test or checker | Verdict |
| --- | --- |
| `FuzzRun.recoverIfInDoubt` | It acts only on the wait that the design adds, and every committed entry is still demanded. It trusts the replica's own word for the doubt, but `JournalTest` fails on a doubt without cause. |
| `DiskReturner` | The same, and only in runs that tear writes. It adds an old disk, so it can cause a failure but excuses no loss. No random seed is known to reach it. |
| The model's `Healing` | Two damaged disks arise only as an empty one beside a damaged last write, so every state that was checked before still is. |
| `Times.verify` | A start is held against the changes of its own stream, which is the promise. Readers of the whole feed are checked as before. |
| `Times.savingOf` | A change still has at most two times, and only across a restore. Any lost lead counts, since shards no longer share one list. |
| `FuzzTest.noStoredValueStopsANodeThatReadsIt` | The assertion guards the test's reach, not the product. It is unchanged, and the extra draws only add input. |
| `ToldWritersTest`, `KafkaProducersTest`, `LostBatchesTest`, `UnknownProducersTest`, `ProducerRecoveryTest` | Stricter: refusal for good, no duplicate, and a new producer goes on. The removed tests bounded refusals that no longer end. |
| `SimKafkaProducer`, `Veterans`, `KafkaGroupLog`, `WriterReports`, `RivalHistories` | Stricter: no error excuses a later success, and each node must keep what it had. |
| `PartitionersTest` | Every old refusal is still demanded, now from the first key. What stays open among a table's first keys has a new expected failure. |
| Fixtures with `any` or `unaligned` | They spread keys or make odd topics on purpose, which was allowed before. `RivalPartitioners` and `AlignedTopicsTest` run the defaults. |
| The rest of `ConsentTest`, and `RecoveryWhileStoppingTest` | They tested the consent file and the stop, which are gone. "The node stops" became "its files have these keys", which says more. |
| `WayBackTest`, `OldRecoveriesTest`, `GivenUpNodesTest`, `StaleComparisonTest`, `LostTablesTest` | Each still finds every acknowledged change. Going back to the other history now needs copies, which is a listed limit. |
| `GrowthTest`, `RestartTimesTest`, `BackupCheckTest` and the tests that grow from one node | They take the operator's new steps, and add that the waiting node takes no write. |
| `FrontendTokenTest`, `LaggingNodeTest`, `SuspendedTokensTest` | The 65 s are the lease that a revocation now waits out. The refusal is demanded from the moment that it returns. |
| `HiddenFeedsTest`, `NativeSecurityTest`, `ForgottenRemovalTest` | The new error code is the fix, and messages are now compared too. |
| `NewGroupsTest`, the failed first join | The cut ends earlier, but the test still fails at its symptom when only the first join closes the feed. |
| `KafkaWatermarksTest`, `KafkaStartsTest`, `LostGroupsTest`, `KafkaLossesTest`, `LateRetryTest` | Each new answer is demanded exactly, and none may be a wrong number. |
| `InterruptedSalvageTest`, `SalvageCommandTest`, `OldCursorsTest`, `LostJoinTest`, `PartedLinkTest` | The expected failures became demands. The last two stage their race, where they had replayed a seed. |
| The audit's librdkafka writer | It stops at its first error, so only `ProducerRecoveryTest` and the simulation show that an old producer stays refused. Every error is still judged. |
| `SimCluster.datings`, and the Kafka search in `ShardDatesTest` | The checker now also knows the shifts that running nodes have heard of, by which they do answer. A change must still have one time. The search test drops the message that now carries shifts. |
| `UnevenTrimsTest`, the notice of a trim by age | It demands the new notice, and still that no Kafka consumer is stopped. |
| `SlowRoundTest` | It allows exactly one finding, that a measurement is old, which is true there. |
| `SimulationTest`, `UpgradeTest`, `EventfulUpgradeTest` | They have the same hundred seeds, and one more release. |
| `testing/run` and `.ci/run` | Every class with tests is found, assertions are on, and a JVM that dies fails the run. The formatter, Error Prone and NullAway still decide the result. |

## Can the tests of rights fail?

They had not been run without their fixes, so I took out ten steps, in three rounds. Each made a test fail.

| Step taken out | Tests that failed |
| --- | --- |
| A revocation waits for silent nodes | `FrontendTokenTest`, and all 12 seeds of `LaggingNodeTest` |
| It waits the whole lease, not half | `FrontendTokenTest`, and 11 of those seeds |
| It also waits for removed nodes | The 4 seeds that remove a node |
| A token that revokes itself is sent nothing more | `FrontendTokenTest` |
| A hidden feed is refused like a missing one, in requests; in writes | `HiddenFeedsTest` for each |
| An unknown certificate waits; its open links are closed; no recovery runs meanwhile | `ForgottenRemovalTest` for each |
| Tickets expire | `LateAdminRequestsTest` |

I did not take out the connector's transform or its heartbeat's note.

## The reasons of the limits

| Limit | Verdict |
| --- | --- |
| Given-up nodes, cut-off replica sets, a kept record's offset, unnamed rollbacks | The reasons hold. The remedies now name lost files and `ROLLED_BACK`. No option names the stopped nodes; the preview does. |
| Kafka groups at `latest`, Flink, kafka-go | The reasons hold only while nobody declares a start. The remedies were outdated, and are now `group declare` and `--earliest whole`. Apache Kafka was run as a control for all but MirrorMaker. |
| A key that is spread over partitions | The reason holds only for an unnamed partitioner, so the remedy is now `--partitioner`. |
| A start by time under a slow clock | The reason was too strong. The median of the clocks would cure one slow clock, and would follow two fast ones. The page now gives that choice. |
| kafkajs's retries, backfills, a dead writer's batch, timed-out requests, a worker's late error, short cursors | The reasons hold. |
| A `put` that replaces a concurrent write, an unusual topic that came first, a removed host's link during a restore | These could be fixed, so they are known issues and not limits. |
| The race in dating after a shift | It had been seen only in random runs. Two replica sets whose leads differ by 5 s showed it at will, in `ShardDatesTest`. It has since been fixed, and that test passes. |
