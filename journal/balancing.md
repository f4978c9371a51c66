# Writers across moves, and what decides a move

A shard has one range of slots for life. A move ends some shards and begins others over the same slots, and copies no history. This entry covers what writers
do about that, and when the cluster makes a move. The last section lists what is missing.

## The problem

Shards were fixed when a cluster formed. Twelve made three nodes pay for twelve batches a writer and round, and gave a 37th node nothing. Placement counted replicas,
so beside hot keys one disk grew 3.7 times as fast as the mean.

## Writers

The first plan let a range enter an existing log. A refusal is then not final, since the range may come back and a late copy be saved. So each batch would have
named the log's last change of range, and a merged log would have needed two receipts for one number. Shards that only end need neither: `MOVED` means "not saved, for ever".

| Writer | Rule | Considered, and not built |
| --- | --- | --- |
| Library | A batch goes to its shard until it is saved or `MOVED`. Sessions over the same slots wait (`EndedSessions`). An idle session asks whether its last acknowledgement still stands, so a loss is still reported. | Refusing older maps. No slot has two sessions in flight, so any map is safe, and a restore needs no special case. |
| Numbered HTTP | A successor inherits each session's last number (`InheritedSessions`). Only a request at or below it is sent to the earlier shards first. | Asking every shard since the writer began: the cost grows with each move, and every retry fails once one is retired. A commit at a home shard: twice the wait. |
| Kafka intake | It makes no round until each ended shard has answered. One entry then turns the refused parts into a new round. | A last number for each range in the shard, which filters repeats change by change on the write path. |
| Pinned tables | Marks and offsets follow their partition (`PinnedInheritance`). | Copying them unchanged. Their ages are in the shard's own uptime, and "older than the loss" was a comparison of stamps. Both are rewritten. |
| Plain Kafka | A connection lets its other shards finish, then divides the rest anew. | |

An era of Kafka offsets lasts for good, so the slots of a recovered shard are kept after it is retired (`RecoveredRanges`).

## The policy

`Lineup` picks the replica sets, `RangePlanner` the cuts, and `BalancePolicy` the moment. Each shard notes a partition after every so many bytes, about a thousand times a second
(`WriteSampler`), and reports 129 quantiles. A change counts as its bytes plus 100. The catalog's leader reads them every 2 s, or 4 s while all is quiet.

| Rule | Why |
| --- | --- |
| A move starts above 1.2 or below 0.7 of a share, and takes in neighbours until together they are within 7%. It must narrow the spread by 0.15. | Most shards are left alone, and no move calls for another. |
| An imbalance must last four readings. | In the model, ten spikes of 6 s moved nothing, and each of ten shifts was under 1.3 within 14 s. |
| A partition counts as one share at most. | No cut relieves it, and it would skew all other cuts. |
| Under 512 KiB a second in every shard, only nodes cause moves. | |
| A set gets up to 12 shards at the first reading of 120 MiB a second, or 3 when a loop is 80% busy. It goes back to one after five low minutes. | One log held about 1.1 million writes a second on an idle loop, so CPU alone, the first rule, would not have split it. |
| No shard gets over 450,000 partitions. A table that needs more waits for the split. | A checkpoint must fit a message. |

These were the first rules. [When to move](when-to-move.md) replaces the second and the last two. Groups and intakes stay in the founding shards, which are as many as before and mostly take no changes.

## What was seen

All but the last ran on a few cores of a machine with a load of 40 to 150, so their waits are no measurements.

| Run | Result |
| --- | --- |
| Real processes: 3, 6, 12 and then 9 nodes, at up to 15,000 writes a second | The moves were made, with waits of 0.7 to 1.7 s on nodes that had just started. **The readers stopped when the founders left**, since they knew no other node. `ReaderRelocation` now sends them on. |
| Audit with `--shards auto`: `restore`, `retention` | Passed. |
| `wholesale` | Broke "an idle partition is never read" twice. Asking for a topic's start counted at a successor's first stamp, which reads its history, in two places. It passed once both were changed. |
| `faults`, twice | Nothing was lost or wrong, but **both failed**. The first had the same idle reads, and a wait of 1.15 s when healthy. The second had 1.02 s, and 3.8 s through a pause, while a benchmark shared its cores. Neither wait was traced. |
| 3, 6, 12, 9 and then 6 nodes, at up to 7,500 writes a second | All 2.9 million deliveries were right, also those of a team that went back to its first cursors. At the end, disk growth was 0.997 to 1.003 of the mean, and CPU 0.53 to 1.58. |
| 120 random runs with this policy, beside random moves | 119 passed and 1 failed. A snapshot was refused as expired without cause, which was not traced. |
| `capacity.json` at 0.4 of its rate, with 5.6 cores obtained | Fell behind at 250,000 writes a second, and never split. |
| `capacity.json` on a quiet machine of 32 cores, once | **Failed**, at 1.5 to 2 million writes a second. It was not profiled. |

## What remains

1. The audit has run with moves only on an overloaded machine, at a fifth of its load. `deposed`, `restore`, `wholesale`, `blackout`, `upgrade` and `probes` passed. `faults` and `retention` gave no wrong answer, but missed the one second.
2. Moves on processes take 86 to 214 ms against a goal of 100, and a second under a tenfold burst.
3. Old history does not move to even out disks.
4. CPU is [uneven within a replica set](when-to-move.md#what-is-even-and-what-is-not), and its leader is not chosen by load.
5. **Groups and intakes do not grow.** A cluster founded with three nodes keeps 12 homes for groups and four intakes, as before.
6. `braid feed show` names founding shards, not the open ones. No metric has a move's reason.
7. Shards whose pinned producers would not fit one log are left unmerged, without a word.
8. Each question about a topic's start asks all its ended shards. Moves for load stop at 64 ended shards a node.
9. A client that neither reads nor writes hears of no new node.
