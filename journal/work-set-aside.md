# The work after 0.6.0 that was set aside

Three stretches of features and tuning followed 0.6.0 (ff4a6057). None passed CI, and the last had a crash and possible wrong answers. So the bug fixes build on ff4a6057.

**Where it is.** Its last code was 89630036, but its commits and side branches (`manual`, `seeds`, `seeds-code`, `seeds-replay`, `moves`, `failures`, `failures-code`, `checker`) were no longer to be had.
Only its files were. They are one commit, 27879dc0, merged with `-s ours`. Only the last of its three closing notes could still be read.

**What it holds.** Partitions that move between shards, snapshots, compaction, tables' own lifetimes, rolling upgrades, reloaded certificates, Kafka's new consumer protocol, followers that serve, one memory budget, and tuning. Its `journal/` has an entry for most.

**What it gained,** in single runs: Tidewell's p99 on 48 small machines was 51.5 ms against 0.5.0's 56.1, and at 3,000,000 writes a second 0.7 to 2.4 s against 2.0 to 7.7. Tidewell took about 45% more server cores.

**To take it up,** apply `git diff ff4a6057 27879dc0` a feature at a time. A merge brings nothing, since it counts as merged. Its stored formats were never released, and need a version above 4.

## Its failures

| Kind | Which |
| --- | --- |
| CI | `FuzzTest` (an unchecked index in `DeletedRecords.offsetIn` ends a node), `ManualTest` (a repeated passage), `SteppingOverTest`, `MemoryTest`, `MovedFolderTest`, `KafkaSecurityTest`, `DebeziumTest`, `ArchitectureTest`, a port in use |
| Possible wrong answers | 13012390 (a whole-feed reader skipped, with a size limit and moves); 13009320 and 13009775 (a writer was not told of a loss, with moves and a restore); 13007412 (a team processed a change on top of a lost one) |
| Other seeds | 13007779 (a dropped table's values stay); false errors in 13002310, 13005482, 13010394, 13004945, 13010840 and 13010983 |
| Regressions | A Java producer hangs after the upgrade from 0.5.0 (Produce v13). The audit passed 13 of 14 plain and 11 of 14 secured. Waits kept growing, to 15 s, after faults at 2,200,000 writes a second. |

Those seeds tell other stories on any other code. The first three involve moves between shards, which 0.6.0 lacks; no scenario was built for them here. The fourth has the symptom of 0.6.0's seed 51019639.

## What became of its reports and fixes

| Item | Outcome |
| --- | --- |
| RW1, possible wrong answers | See above. |
| RW2, Kafka's earliest after a leap | Reproduced on 0.6.0. See [the account](fixes-after-060.md). |
| RW3, a restore's name twice | Fixed: histories have drawn ids. |
| RW4, a request ends a node | That class is not here. The kind is fixed by the request boundary. |
| RW5, RW6, RW7 | See [flaky-tests](flaky-tests.md). |
| Two stray consents; the start given to Go clients; `lost-arrival-released-a-hand-off`; two races of restores and stops | Ported. |
| `busy-followers-never-applied` | Concerns its own `ApplyDelay`. |
| `kafka-group-stands-still-after-suspension` | Ported. |
| The memory budget, its stricter checks | Not ported yet. |

## What has been ported

[Tables' lifetimes](lifetimes.md), [snapshots](latest-values.md), [moves](moving-partitions.md), [the stage trace](stage-trace.md), [one frame](one-frame.md) and [gathering](cheap-rounds.md).
