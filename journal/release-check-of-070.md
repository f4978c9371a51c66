# An independent check of release 0.7.0

The manual had been cut to half, and several fault tests had been changed by the authors of the code that they test. An independent check followed the manual as a new user on 559f0ed9, and read the changed tests up to bf019341.

## As a new user

| Tried, from fresh clones | Result |
| --- | --- |
| The README's demo, console example and Java example | All worked. The demo checked 177,148 deliveries. |
| The archive, unpacked elsewhere | None of the 1,837 links within it is dead. Tidewell on three nodes, at 1% of its rate for 15 s, checked 1,351,140 deliveries. |
| A Maven program against the client, installed from a git URL into an empty repository | It wrote, read, and resumed a group without repeats. |
| Tables, feeds, moves of partitions, a skip with dead letters, a drain, and a node's removal | As the manual says, but for the errors below. |
| A restore, then a forced recovery from one survivor and a salvage | The lost write came back once, though `put` ran twice. |

Not tried: systemd, TLS, Kafka clients, PostgreSQL, upgrades, `accept-move` and an announced restore.

The manual had three errors:

- After a loss, `cluster set --retention` only previews, even with the same or a longer duration. Whoever stopped there had a cluster that never trims. The step now has `--force`. The doctor's remedy and the text of `cluster recover` still leave it out, but the preview asks for it.
- The example that looks for a bad change never ended with fewer than 20 changes waiting. It now has `--until-now`.
- A pinned table's partitions are neither 1,024 by default nor fixed.

The doctor's remedy for a new pinned table of four partitions is "a new table made with --streams 4", which reads oddly beside a table that has four streams. It is left as it is.

## Changed tests

| Test | Verdict |
| --- | --- |
| `Veterans` | **Eased, and restored.** It excused an untold loss where two restores gave one number to two shards, whether or not that writer knew the first. The old check passes CI's 20 series of losses and 30 with moves from seed 89001080, which no longer shows the case. The product has not changed in this, so a long campaign with moves may fail on it again. |
| The narrow relay, which is in `SlowNodesTest` | **Eased** from 0.5 s to 1 s in dbfa1f9c. It waits 0.599 s, so 0.5 s fails, and was not restored. It began as an expected failure at 3 s. |
| `workloads/faults/peak-worst.json` | **Eased.** Its narrow link lasts 3 s instead of 4, and all faults come closer together. It is a benchmark with no limit on waits. |
| `SimHttpReader` | **Looser, rightly.** A start before the time asked for is also accepted once that time has truly passed. A later start still fails. |
| `DisturbedRecovery`, `SimNode`, `DiskReturner` | Each allows for one right refusal or wait of the product. What must survive is checked as before. |
| `UnevenTrimsTest`, `TrimmedStartsTest` | Follow the cut of a table under a size limit. They drop `CutTables`, so their old assertions now hold only until the cut. `TableCutsTest` covers the time after it, and has the former expected failure. |
| `KeptJournalTest`, the audit's `UnevenHistory` | Follow the same change: a quiet shard of a flooded table no longer keeps its changes. The audit now also checks that removed keys stay away. |
| `BatchIntervalTest`, `GatherTest` | Follow the new rules for the tick and for gathering, with bounds as narrow. |
| `DefinitionsTest` | Follows the limits of 12 MiB and 249 characters. |
| `RecoveryTest` | The classic case is as strict. The new case of the consumer protocol lets earlier refusals pass only before its first record. |
| `FrontendProbe`, `LossScenarios`, the audit's other drivers, `PeakFaultsTest`, `AllLimitsTest`, `DeletedLossesTest`, `ForgottenRemovalTest`, `NeedlessNoticesTest`, `CopiedSource` | As strict, or stricter. The relay's 400 ms in `PeakFaultsTest` has never changed. |
| `ArchitectureTest` | It allows cycles among the parts of `shard` and of `kafka`, each of which was one package before. |
