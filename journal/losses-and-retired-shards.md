# Losses with retired shards, and the seeds with moves

## The problem

Two wrong answers with moves were found on real nodes and not by the random runs: [a salvage set keys back](salvaged-ids.md#the-first-break-and-not-the-last), and
[a retirement shifted Kafka offsets](moving-partitions.md#a-loss-in-a-shard-that-has-ended). The runs had a loss only if nothing was trimmed, since a client cannot tell a lost change from a trimmed one,
and they retired shards only if something was.

## A loss first, and trims afterwards

| Option | Verdict |
| --- | --- |
| Trim during the loss | Every check would have to excuse a missing change either way, so a real loss could hide. |
| A scenario of its own, with a new checker | It would lack the faults, the clients and the checks of the ordinary runs. |
| **Lower the retention once the run knows what was lost** (`ExpiryAfterLoss`) | Chosen. The ordinary checks go on, and one is added: a Kafka record keeps its offset. |

Half of these runs also retire shards before the first write, so that a loss follows a retirement too. Trims during a loss remain untested by the random runs.

The 22nd such run found a wrong answer that nobody had thought of. After a rollback that nobody names, a cursor of the lost history was accepted once an *empty* shard of its view had been retired,
which is ten minutes after a move. The fix for the offsets had covered only recovered shards. It became one rule for all of them.

## Checks

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `Loss.mayBeInherited`, `ClientHistory.mayLackNumbers` | Stricter. A gap is excused only if a replica had applied the shard's end before its recovery, and that recovery cut the log. A restore excuses none. | `mayLackNumbers` still does not bound the gap's size. |
| `ShortLivedTables` | It waits until no replica retains a click, and not only until no file has one. | It waits for more, and asserts the same. |
| `SimKafkaMember` | It sends heartbeats while it looks up its partitions' ends. | sarama and kafka-go start their heartbeats first. The session and the lookups are the same. |
| `SimHttpReader` | A start by time may be the end if that time has truly passed, though no clock showed it. | The end is before that time, so nothing is skipped. |
| `DiskReturner` | It renews its copy of a disk whenever that node has all its logs, also while another node is down. | The faults are the same. The old copy lacked the shards that had been made since. |
| `TeamLosses` | **Looser.** After an unnamed rollback, other workers may go on until the HTTP worker with lost changes has had an answer. | No node can know sooner. It is now a listed limit. The team must still be told. |

## Seeds

Each fix was checked by replaying the seed on its own commit, with only the mended classes replaced.

| Seed, commit | Cause | Now |
| --- | --- | --- |
| 81001071, ae9ddcb3 | The leader of a rival recovery was taken for the shard's. The only node with the cluster's own history was no voter there and had a full disk, so it was moved off the shard. | A leader of an era that is not on record moves nothing (`RivalLeaderTest`). My first guess, that only its own reports mattered, left the seed failing. **It needs no move.** |
| 82000296, d1605634 | A snapshot's flow passed a shard without rows and failed in the next, each time before the leaders had judged the cursor. Their refusal was dropped. | The refusal holds for any flow (`LatestValuesTest`). **It needs no move.** |
| 82000682 and 83000549, d1605634 | As seed 725: sixteen lookups of 110 ms each, with no heartbeat, in a session of 2 s. | The member. Seed 725 was not replayed, since its commit is not on record. |
| 82000816, d1605634 | A click was in no history file, and was trimmed after the last reader had begun. | The check |
| 84000236, a12f60b7 | All clocks went back 3 ms before the time that a reader named. | The check |
| 84000273, a12f60b7 | The disk that was put back was 27 s old. | The harness |
| 1490337, ac322133 | A silent HTTP worker after an unnamed rollback | A limit |
| 1510028, 2f8519b1 | A needless notice of removed changes | **Open**, with a test (`NeedlessNoticesTest`). The check is unchanged, and fails on such a seed. |
