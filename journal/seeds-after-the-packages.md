# Fresh seeds after the known bugs were closed by their causes

**Question.** The fixes for the known losses and wrong answers changed dates, journals, old disks, writers, salvage and Kafka's starts at once. Each had passed some hundreds of seeds by itself.
Do 10,000 fresh seeds show a loss or a wrong answer with all of them together?

**Method.** `braid simulate --runs 1000 --seed FIRST`, one batch after another, each built from the newest commit and judged by its own exit code. Every failure was replayed alone on its commit.

## Batches

| First seed | Commit | Passed | Exit code | Failures |
| --- | --- | --- | --- | --- |
| 71000000 | ba98c6af | 1,000 | 0 | |
| 71001000 | 4877e80e | 999 | 1 | 71001018 |
| 71002000 | 4374c3b5 | 1,000 | 0 | |
| 71003000 | 774de1ee | 1,000 | 0 | |
| 71004000 | 774de1ee | 1,000 | 0 | |
| 71600000, only 100 | 0eeb6145 | 100 | 0 | |

Another 1,900, from 71005000, passed on 804aeeed. That is 7,000 seeds, short of the 10,000, for want of CPU time. None showed a loss or a wrong answer. The first 2,000 ran before the fix of the dates below.

A seed took 2.9 s of CPU time on the saturated machine, by the first 510. The profile was flat: the largest single part, the placement planner, had 8%.

## Failures and their causes

| Seed, commit | Symptom | Cause | Outcome |
| --- | --- | --- | --- |
| 1081008, 761dcc23 | A stamp is ahead of every clock | A leader was raised to another shard's stamp before it had heard of that stamp's lead. | A wrong answer. [Fixed](shard-dates.md#a-stamp-never-outruns-its-lead). |
| 5610468, 9adefe60 | An old disk has taken writes alone | The folder was from a one-node cluster's first moments. Its copy of the catalog said "not formed", while its log had one voter. | [Fixed before](old-disks.md), by b3b8c543. With only that change of the node put on 9adefe60, the seed reaches the same folder and passes. |
| 71500020, with clock faults forced into every run | A start by time was refused | The refusal was right. Four nodes had heard of a shift, and the checker knew only of shifts that a shard or the catalog had recorded. | The checker now also looks at the running nodes. It still demands a shift that explains each refusal. The other 119 of those runs passed. |
| 71001018, 4877e80e | A minute was not enough for every replica to catch up | A disk went back to before its replica was made, and a write was torn on another. The shard [rightly waited](torn-or-damaged.md#what-it-costs-in-service). The simulated operator put back a copy from after that rollback, which lacked the replica too. | The operator now keeps a copy before rollbacks too, and renews it whenever the cluster is whole. The seed has the same faults, and passes with every write. |

The last two were faults of the simulation, and have no scenario test.
