# "A change has two times" was a fault of the checker

**Found by** seed 63016965 on commit 07d80830, after steps of the clocks and an unnamed rollback.

**Trace.** The seed was replayed on that commit, with a line for each entry at the stamp in question.

| | Term id | Index | Sequence | Lead of its shift | Shown at |
| --- | --- | --- | --- | --- | --- |
| Between the backup and the rollback | -1762342211 | 84 | 40 | 92.517 s | 5,585 ms |
| After the rollback | -92268623 | 90 | 29 | 211.214 s | 7,323 ms |

The write was saved, read, lost unacknowledged, and saved again by its writer's retry. So there are two changes, and each has the time of its own saving. The two times differ by 118.697 s, as the leads do. It is not DC20: no change that was kept had lost its shift.

**Cause.** The checker told a write's savings apart by their stamps. But both histories began at the backup's highest stamp, a shift's boundary lies a fixed distance above that, and stamps only count while the clocks are behind. So both savings got one stamp.

**Fix.** None in Braid. `Times` is told which shifts a restore gave up. A time that exactly such a shift gives belongs to the lost saving. Any other second time still fails, also for every change of the backup.

**Tests.** `RolledBackShiftTest` has the scenario, though not with equal stamps, and holds the checker to that rule.
