# The last session of fixes after 0.6.0

It began at dcc0b612. [The account](account-of-the-round.md) gives each listed bug's state, and the README those that are open. The last change to the system is 7a615e80.
The system was frozen at e8af159a, in minute 79. Two fixes of failed seeds followed in minute 99, and CI and the check of the record ran again after them.

## What the fixes cost Tidewell

48 nodes, 150,072 writes a second, 25 s of warm-up and 15 s measured, three runs each in turn. Every delivery was right in all runs.

| Commit | Wait, p99 (ms) | Servers' cores | Wait for the host's CPU (s) |
| --- | --- | --- | --- |
| ff4a6057 | 36.1, 35.3, 36.1 | 6.45, 6.01, 6.28 | 21, 1, 2 |
| e8af159a | 36.6, 37.1, 37.6 | 6.68, 6.70, 7.06 | 2, 1, 2 |

The medians are 1 ms and 7% higher. Tidewell uses the Java library, so it shows none of the costs to Kafka. The manual's Kafka figures are still those of 0.6.0.

## Regressions and costs that stay

[Those of the third session](third-fixes-after-060.md#regressions-and-costs-that-stay) all stay. These are new:

- Under a size limit that has trimmed, Kafka's `earliest` is refused in pinned tables too. So is a consumer that assigns at `latest` and has missed nothing. That ended a silent skip.
- After a loss in their shard, workers with their own cursors need `group resume`, also where nothing was skipped.
- A small heap forgets writers before 10,000 others. New idempotent producers wait once the known ones take half the heap, and neither the log nor the doctor says so.
- Any later recovery voids a printed salvage. kafka-go's default balancer can get `INVALID_RECORD`.
- The connection that revokes its own token stays open for a second.

## Testers

| Tester | Finds | Outcome |
| --- | --- | --- |
| The core, with seven recorded runs | 3 | All fixed: a silent skip, silent repeats and a needless outage |
| Clients and connectors | 4 | Three fixed, one of them a regression. Pattern subscribers after a suspension are listed. |
| The operator's tools | 5 | All fixed. Three lost data, and one was a regression that kept a node from starting. |
| The first fixes | 4 | All fixed, with remainders that are listed. One lost data. |
| The next fixes | 2 | Both were regressions of the key guard, and are fixed. |
| The last fixes | 2 | Both listed: [a salvage that omits a table](bugs/salvage-trusts-an-old-comparison.md), and the consumer at `latest` above |
| The record, on e8af159a | 0 | Ten runs, four secured, with 650,669 acknowledged writes, 15 power cuts, 6 recoveries and 5 restores. 30 of 30 planted errors were caught. |
| The record again, on the final code, and the last two fixes | 0 | Six runs, with 262,931 acknowledged writes, 13 power cuts, 2 recoveries and 2 restores. The recut batch's own case never arose with real librdkafka. |

Three of the four testers of fixes found bugs in them. Expect more.

## Seeds

**The third session's "20,000 seeds passed" was wrong.** The loop that ran them logged the exit code of `date`, not of the simulation, and nobody read the runs' own output. Five had failed.
It came to light here, with one more. Each was replayed on its own commit.

| Seed | Cause | State |
| --- | --- | --- |
| 64009010, 64010788 | [A deposed leader gave an old end](bugs/busy-consumers-end-is-old.md) | Already fixed. It has a scenario test now. |
| 64010090 | A recut idempotent batch was saved twice | Fixed by 7a615e80 |
| 64008700 | [An old folder ignored its callers](bugs/old-folder-ignored-its-callers.md) | Fixed |
| 64010150 | A needless expiry after a stale leader's trim | Listed |
| 65002661 | [An unformed catalog met a shift of times](bugs/unformed-catalog-shifted-no-shard.md) | Fixed |

20,000 fresh seeds from 65000000 had run when this was written: 10,000 on the newest code of their moment, 1,000 on e8af159a and 9,000 on the final code.
Three failed: 65002661 above, and two needless errors that are listed, [65014898](bugs/join-lost-its-group-halfway.md) and [65016948](bugs/worker-told-of-two-restores.md). The last is not traced.

## Scripts

Each ran once on e8af159a, without its control, at a load of 120 to 190 on 32 cores.

| Scripts | Right | The rest |
| --- | --- | --- |
| This round's | 98 of 109 | Listed: connectors/09, kafka/06, reports/88, suspects/10, 12 and 13. connectors/07 and suspects/08 wait for behaviour that was fixed, and have tests in their place. Three missed a time limit: see below. |
| Of 0.4.0 | 111 of 120 | Listed: kafka/09 and kafka/11. connectors/06 lacks the manual's new setting, and so still stalls. Three could not run on 0.6.0 either. Two lacked btrfs and one found the machine too busy; those three then passed. |
| Of 0.5.0 | 23 of 28 | Listed: clients/10. Three are missing features. One found the machine too busy, and then passed. |

consensus/08, kafka/08 and limits/02 missed their time limits in that run. At a load of about 100, on the final code, each then passed three times. The misses were not traced any further.
The nine scripts of security and crashes passed three times each on the final code, and so did their controls, once.

## The audit

It never had the machine to itself, and **it has not passed as a whole.** No run had a wrong answer.

| Run | Passed | Failed |
| --- | --- | --- |
| Plain, dcc0b612, load 30 to 60 | `heavy`, `broad` | `slow`, with 3.6 s. That is [traced, and fixed in part](bugs/narrow-link-held-a-writer.md). |
| `--secure --shards 30`, dcc0b612, load 40 to 70 | `cuts`, `slow` | `retention` missed the second in the cluster's eighth and ninth. `heavy` and `broad` missed it too, and three readers expired in each. |
| Plain, ebd5b857 | `recovery`, `deposed`, `blackout`, `restore`, with the stricter checks | |
| Plain, e8af159a, load 190 | | `faults` missed the second. The run was then stopped to free the machine. |
| Plain, final code, `--jobs 2`, load 50 to 140 | The other ten | `cuts` and `absent` missed the second in their first 20 s, and `absent` the 3 s at its first fault. Readers expired in `heavy` and `broad`, whose flood therefore went unchecked. |

Plain `heavy` and `broad` failed on nine cores and at a load above 80, and passed at 30 to 50. That fits a lack of CPU, but is no trace.

## Fuzzing, the clone and the archive

Fuzzing found [long texts](bugs/kafka-reply-too-long-to-encode.md) and [repeated names](bugs/repeated-keys-stalled-the-kafka-port.md) in Kafka requests. Both are fixed. An hour on e8af159a had run for 59 minutes, clean, when this was written.
In a fresh clone of the final code `./braid demo` was right, and CI runs `mvn verify` in one. The archive, unpacked elsewhere, ran the README's first steps.

## Fixes that are left to try

- **Lost data.** Syncing the journal's mark at each commit [works, but broke four fault tests](bugs/power-cut-hid-damage.md). No fix was built for the salvage that omits a table, the two gaps in consents, the size limit across a cut link, or two cases of given-up nodes.
- **Wrong answers.** Leader epochs for unnamed rollbacks, a key guard in the shards, newer folders among snapshots, Debezium's tombstone, the idle log start, a deadline for operators' requests, and the retried join.
- **Outages.** Trims without the catalog, readers on a narrow link, and most of the README's hangs.

## Not tested

- Separate machines, torn sectors, and the secured audit on the final code.
- The check of the record judges no size limits, full disks, salvages, upgrades, connectors, kafkajs, sarama or kafka-go.
- kafka-go was not run after the key guard's last two changes. No comparison with Apache Kafka was repeated.
- Three runs with a control were made only for the scripts of security and crashes. 25 rows of the account were not reached.
- Leads that were seen once and not followed: `group resume` succeeds for a Kafka group whose offset is lost; an expiry reached librdkafka 47 s late; two previews of one recovery differed;
  `put`'s advice after a restore cannot succeed; writes waited 7.6 s while a node caught up over 800 kbit/s.
