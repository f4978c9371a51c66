# The third session of fixes after 0.6.0

It began at 0b087ef9. [The account](account-of-the-round.md) gives each listed bug's state, and the README those that are open.

## What the fixes cost Tidewell

48 nodes, 150,072 writes a second, 25 s of warm-up and 15 s measured, three runs each in turn. Every delivery was right in all runs.

| Commit | Wait, p99 (ms) | Servers' cores | Wait for the host's CPU (s) |
| --- | --- | --- | --- |
| ff4a6057 | 37.1, 36.4, 35.8 | 6.65, 6.40, 6.20 | 2, 0, 1 |
| 5db000c6 | 37.6, 36.6, 37.1 | 7.00, 6.56, 6.87 | 1, 0, 1 |
| ff4a6057, earlier, on a noisy host | 36, 255, 36 | 6.4, 12.1, 6.4 | 2, 370, 50 |
| 043786da, in turn with those | 86, 69, 101 | 8.3, 10.5, 10.9 | 37, 227, 108 |

On the quiet host the servers' median is 7% higher. Tidewell uses the Java library, so it shows none of the costs to Kafka below.

## Regressions and costs that stay

- An idempotent Kafka write to a hashed table reserves its keys first: 7.0 ms for 4.1, in one run. While an intake is out, other writers of those keys wait, also in healthy shards.
- Every Kafka fetch confirms its end, so a slow shard delays its other partitions, by up to 8 s. The manual's Kafka figures were not measured again.
- Through a narrowed uplink, waits are longer than before: 3.3 s for 1.6 s at worst. The fix that does this ended an outage of minutes, so it stays.
- Plain producers with stuck writes are hung up on if their memory is needed, and can then repeat records.
- A sound cursor is refused once its shard has forgotten its term. Groups in a recovered shard need a resume though their feed lost nothing. Making a group needs all its feed's shards.
- Snapshots of busy nodes that are not of one moment need `--keep-newer`.

## Testers

| Tester | Finds | Outcome |
| --- | --- | --- |
| The core, with five recorded runs of about 309,000 writes, among them losses under a short retention | 6 | Three silent skips are fixed. The other three are fixed with narrow remainders. |
| Clients and connectors | 4 | Three fixed, one of them a regression of the second session. Kafka's `earliest` after a trim by size is open. |
| The operator's tools | 8 | Seven fixed. A restore still revives an ended certificate until the removal is repeated. |
| The first fixes | 2 | One fixed. The wait for reserved keys stays, but no longer for records without a key. |
| The next fixes | 3 | A regression that repeated records is fixed. Two long waits on narrow links are open. |

A last tester had not reported when this was written. It had scripts for two suspicions: many small HTTP writers on 96 shards fill a small heap (JN37), and a repeated `put --outdated skip` leaves out the rest of an interrupted salvage.

## The audit

All with `--seed 5109`, one scenario at a time. The machine was never idle.

| Run | Passed | Failed |
| --- | --- | --- |
| Plain, 0b087ef9, nine cores of its own | `faults`, `cuts`, `absent`, `slow`, `retention`, `recovery`, `deposed`, `wholesale`, `blackout`, `restore` | `heavy` and `broad`: readers expired. `upgrade` hung, since the audit never ran `cluster init` on 0.6.0. That is mended. |
| Plain, about ef685dc6, shared cores | `upgrade` from 0.6.0, `probes` | `slow`: 3.09 s under the narrow link. The node was marked after 2.2 s. |
| `--secure --shards 30`, the same code, at a load of 50 to 90, without `heavy`, `broad` and `upgrade` | `faults`, `absent`, `recovery`, `deposed`, `wholesale`, `blackout`, `restore`, `probes` | `cuts` and `retention` missed the second when healthy, and `slow` its 3 s. Not traced. In `cuts` only the Kafka readers were late. |

**`broad`.** A log of each reader's lag showed the readers of the whole feed losing ground from the first second, before any fault, while Kafka's four streams kept up.
The pace of history was not the limit: its rate was mostly at least twice what was used. Eight times the mergers' credit did not cure it, in one run beside CI. The window of 512 KiB on each hop is still a guess.

## CI, fuzzing and seeds

- The first CI failed three tests that fixes had outdated. [A second reader](changed-tests.md) found five tests or fault models eased, and repaired them. Nobody reviewed those repairs.
- The mirror's failure of the second session has [a likely cause](bugs/mirrors-source-lost-its-first-batch.md) in its Apache Kafka source.
- Fuzz seed 943823362 failed, since damage turned a `GetSummary` into an admin's announcement of a restore, which rightly suspended the token. The secured test already left that request out, and now also such a frame. No second reader saw that change or the mirror's.
- 20,000 fresh seeds ran from 64000000, each thousand on the newest code of its moment. **Five failed, though this entry first said that all had passed:** see [the last session](last-fixes-after-060.md#seeds).

## Fixes that are left to try

- **Lost data:** journal damage in the last 0.25 s before a power cut; two newer folders in a restore (stop and ask).
- **Wrong answers:** leader epochs for Kafka members after an unnamed rollback; Kafka's `earliest` under a size limit; DC3 with a guard in the shards; kafka/06 for pinned tables; JN8; DC33. JN21 and the null `sequence` have had one failed attempt each.
- **Outages:** trims without the catalog, two stalls on full disks, [six smaller ones](bugs/needless-outages-left.md), narrow links, and the readers of `heavy` and `broad`.
- Most EA rows are still not reached, and seed 51007056 is not traced.

## Not tested

- No tester tried the fixes of the fixes' testers, DC26, the static member, new homes, the saved clock or sarama's reply. The journal's mark was only read.
- The record check ran before this session's fixes, but for one storm. It cannot judge Kafka groups through a loss under a short retention.
- The tests of salvage by `put`, of salvage by eras and of a repeated removal were not seen to fail without their fixes.
- DC6, DC26, the late part of a batch and the commit after a node's death were shown only in the simulation.
