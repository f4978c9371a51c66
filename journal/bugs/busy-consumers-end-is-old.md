# A busy Kafka consumer's end was up to a second old

**Found by** reading [kafka-answer-fields](../kafka-answer-fields.md) (JN22). A job that stopped at the end could lack records that were acknowledged before its last fetch.

**Cause.** `FetchPosition` accepted a confirmation from the second before the fetch, and beside records needed none.

**Fix.** Each fetch asks its shards, in questions that all consumers of a node share. Until they have answered, a partition gives neither an end nor records.
One whose answer comes late is waited for in the next fetch (`SlowOpenings`), so a busy neighbour does not starve it.

**A wrong step.** The first version took the sum of the shards' counts for the end. The simulation now checks every watermark against its fetch, and failed 17 of 150 runs:
a shard that is behind can still put records before another's acknowledged one. So a partition with unread records also has its shards close the stamp of its last one (`EndChecks.settle`). All 150 then passed.

**Cost.** A question to each shard for each fetch, and at times a second round with a commit. A slow shard delays the other partitions' records: by 100 ms as a rule, and in every other fetch by as long as it takes, up to 8 s.
A partition whose checks take over 5 s counts as down, and then gives nothing beside a busy one.
Tidewell's 60 Kafka teams on three nodes, in turns on 32 cores, with 6 s measured. The host was noisy, so only the quietest run of each says much:

| Build | Wait p99, ms | Server cores | Seconds that the CPUs waited for the host |
| --- | --- | --- | --- |
| Before | 12,583, **73**, 9,830 | 7.8, **5.9**, 6.4 | 119, **20**, 78 |
| After | 9,568, 1,827, **66** | 7.6, 6.5, **6.7** | 56, 75, **3** |

Larger clusters were not measured.

**Tests.** `KafkaWatermarksTest`: `busyConsumersEndCoversAllThatWasAcknowledgedBeforeItsFetch`, which was expected to fail, and the two after it.

**A second wrong step.** Only the first question after a rest made a leader prove that it leads. One of 150 later runs (seed 63) had an old end 0.7 s after a node was cut off, which fits a deposed leader.
Every question now confirms the leadership with a round of messages. That came after the figures above, and its cost was not measured.

**Two more runs, traced later.** Seeds 64009010 (at 8af5fa94) and 64010788 (at ed032eed) failed with "A false end hid a change", both before that fix (40f924b8). The checker was right:

| Seed | Who answered a question that was not exact | End given | Acknowledged before the fetch |
| --- | --- | --- | --- |
| 64009010 | Node 2 for shard 0 in term 7, while node 0 led in term 8 | 347 | The record at 348 |
| 64010788 | Node 2, cut off, for shard 4 in term 10, after term 11 had begun | 226 | The record at 226 |

Each was replayed on its own commit with only that fix, switched on at the failing fetch so that all before it stayed the same. That fetch then gave no end, and the run passed.
The fix had come without a scenario. `KafkaWatermarksTest.leaderThatIsDeposedUnawaresGivesNoOldEnd` now gets the end 1 for two records without it. A plain cut did not show that:
the old leader had stepped down before its successor's write was acknowledged, so the test pauses it.
