# The wait, moves, snapshots and the capture

This is the account of one stretch of work, from 804aeeed. Each design has its own entry.

## Regressions against 0.6.1

| What | Now | 0.6.1 | State |
| --- | --- | --- | --- |
| Three nodes on a host that withholds CPU, p99 | 96, 43, 33 ms | 44, 29, 31 | The host withheld more from the new build. See [the tick](measured-tick.md#the-result). |
| A late team's p99 in `speed/catch-up` | 6.6 to 7.9 s | 4.4 to 5.1 | Not traced. `HistoryRate` allows half a tick, which is now shorter. Timed before 7f94dec2. |
| The live p99 beside it | 46 to 179 ms | 29 to 39 | The same |
| A cold start on three nodes, p99 | 309 to 381 ms | 202 to 226 | Open. Timed before the reserve was raised. |
| Server cores | 1.14 times with 48 nodes on one machine, 1.35 with three, 1.6 to 1.7 on separate servers | | The price of the tick |
| `idle.json` | 1.6 cores | 1.4 | Open |

## Figures

| Tidewell's p99 | Now | 0.6.1 | Target |
| --- | --- | --- | --- |
| Three nodes, a quieter host | 40, 18, 22 ms | 28, 29, 32 | 8 |
| 48 nodes on one machine | 42, 39, 38 | 38, 40, 37 | 15 |
| 48 servers, 60 teams | 56, 53, 79 | 87, 81, 95 | |
| 48 servers, six teams | 59, 52, 37 | 57, 60, 63 | 20 |

No target is met. [Where the time goes](where-the-time-goes.md) has the stages and the limit. Its runs on servers were of 035f561c, before the last two changes of the tick.
A [source](postgres-source.md) has a p99 of 9.0 to 9.5 ms from commit to consumer, and Debezium was not run beside it. A [snapshot](latest-values.md) reads 4 to 5 million rows a second, against a goal of 8.

## What to do next

1. Two wrong answers with moves on, both found on real nodes: a salvage after a move can set keys back, and retiring a shard that was recovered empty shifts Kafka offsets (seen once, and the shift is inferred).
   For the second, keep the gap in `RecoveredRanges`, or do not retire such a shard before retention has passed its end.
2. No random run combines a loss with a retired shard. `Loss.mayBeInherited` and `ClientHistory.mayLackNumbers` ask whether a shard has ended by now, and should ask whether it had when it lost the write.
3. The regressions above, and the tail between relay and worker that 48 nodes on one machine have at a tick of 13 ms.
4. The collector's pauses, direct writes (1.8 ms on servers), a percentile of the nodes for the tick, HTTP workers, and the CPU for each write.
5. Balancing by load, `braid erase`, the cut at one stamp, and snapshots of 100 million keys.

## Seeds

No large campaign ran, for want of CPU time, and none on the final code. Of 1,500 fresh seeds on earlier commits, two batches of 500 finished, and a third timed out.

| Seed, commit | Symptom | State |
| --- | --- | --- |
| 81000636, b264e81d | The scenario's source was empty. | The scenario is fixed. |
| 81001071, ae9ddcb3 | In `RivalHistories` the nodes never agree. The catalog follows one recovery, and shard 0 has a rival with a higher term. | Open. Seed 59000166 hung in the same scenario. |
| 1490337, ac322133 | After an unnamed rollback, a team read on while the only worker with lost changes was stalled. | No node could know. The checker is unchanged, and fails there. |
| 1510028, 2f8519b1, with moves | A needless notice of removed changes | Open |
| 725, with moves | A member with a session of 2 s is expelled again and again. | Open |

## Tests that failed in CI

Five runs in a row failed, most on one test. `main` therefore stood still for two hours.

| Test | Cause | Mend |
| --- | --- | --- |
| `SecuredFuzzTest` | A group's offset for a negative stream made a loop without end. | The product |
| `ConfigurationTest` | The shipped file lacked `cluster.moves`. | The file |
| `WideFeedTest` | It tries every start, and a snapshot needs kept values. | Its tables now keep them, so the new start is held to the same cost. |
| `TwoHistoriesTest` | Node 0 was killed before it had journalled an entry that the two others had acknowledged, so it had nothing to save. | The test waits a second first. A second reader accepted this and the last. |
| `FieldsTest` | An acknowledgement left out an empty array. | The product |
| `SlowReadersTest` | A flow that had sent a page in this very microsecond did not count toward the budget of waiting pages. Rings held 34 MB of a heap of 64. | The product. The peak is now under 22 MB. |

A second reading of the tests that lifetimes changed found them as strict. The checker lets tables begin separately only where a table has its own retention or there is a size limit.
`BatchIntervalTest` was rewritten with its rule, and its figures for the reserve were changed after the second reading.

## Independent tests

- Lifetimes, snapshots, named writers and sources, on real nodes: six runs with faults and 1.07 million acknowledged changes. They found [two losses of named writers](named-writers.md#two-losses-that-an-independent-test-found), which are fixed and were tried again.
- Moves, on real nodes: three clean runs with librdkafka and HTTP, and the two wrong answers above.
- The record of clients' requests under faults showed no skip, repeat, reordering or unannounced loss in twelve runs, with 1.1 million acknowledged writes. It caught 21 of 21 planted errors. It left out retention, wrong clocks, full disks and power cuts.

| Run | Commit | Its own verdict |
| --- | --- | --- |
| `storm`, `single`, `disks` | 159b8db1, the final code | Held |
| `restore` | 159b8db1 | **Broken:** one Kafka wait of 1.08 s, at a load of about 100. No control was run. |
| `loss` | 159b8db1, 7f94dec2 | **Broken:** retried writes survived a forced recovery as the survivor's earlier copies, once each, but with another stamp or sequence than their answers. The manual allows that, and the check was not eased. |
| A secured `storm` with Kafka, `disks` | a06b939a | Held |
| `restore` | a06b939a | **Broken:** new groups starved `accept-new`, which is now a known issue. |
| `single` | 7f94dec2 | Held |
| Two storms side by side | 7f94dec2 | **Broken:** Kafka waits of 1.4 s and of 108 s, and one write that timed out, at a load of 60 to 230. Not traced. |

Killing a process can tear a journal's last write too. Beside an emptied disk, shards then wait for `cluster recover`.
