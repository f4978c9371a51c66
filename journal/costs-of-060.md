# What removing the causes of losses cost

## Tidewell

`./braid bench workloads/NAME.json --set warmup_s=25 --set measure_s=15`, the two builds in turn on an otherwise idle virtual machine with 32 cores. Every delivery was checked.
The last column is how long the host kept the virtual cores waiting in each run of both workloads.

| Build | Wait p99 on 48 nodes, ms | Server cores | Wait p99 on 3, ms | Server cores | Waiting, s |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 (49ba9a16) | 38.7, 36.1, 36.1 | 7.40, 6.34, 6.22 | 25.0, 23.0, 24.7 | 2.82, 2.60, 2.76 | 7, 2, 2 |
| The first fixes (dd5a9fc3) | 36.1, 35.3, 79.4 | 6.37, 6.13, 7.99 | 24.6, 23.4, 25.2 | 3.03, 2.91, 3.01 | 1, 1, 49 |
| 0.5.0, on another such machine | 37.4, 36.9, 36.9 | 6.94, 6.56, 6.54 | 27.3, 25.6, 26.2 | 2.83, 3.00, 2.90 | 9, 1, 2 |
| Beside that, all fixes (b45bd632) | 36.4, 36.6, 37.6 | 6.28, 6.37, 6.85 | 25.0, 24.7, 25.9 | 2.81, 2.92, 2.99 | 4, 5, 10 |

The first pair showed 9% more cores on three nodes, which led to [a cheaper scrub](scrub.md#wrong-guesses). The second shows no cost. No stage was traced, and no fix was timed alone.

## The audit

| Build | Run | Passed | Failed |
| --- | --- | --- | --- |
| About dd5a9fc3 | Plain, at a load average of 70 to 120 | 8 | `faults`, `absent`, `heavy`, `broad`, `slow`, `retention` |
| 44f47156 | Plain | 12 | `broad`, `slow` |
| 44f47156 | `--secure --shards 30 --jobs 3`, at the same time | 8 | `faults`, `cuts`, `absent`, `heavy`, `broad`, `slow` |

The first run found [a real regression](bugs/idle-topic-was-read.md) among its long waits. Running the last two together was a mistake: they filled the machine, and later the test suite ran beside them. So they
show that no answer was wrong, but say little about the time bounds. None of these failures is traced, and 0.5.0 was not run beside them:

- Most late deliveries of a healthy cluster came in seconds 11 to 14 of a scenario.
- `slow` broke its 3 s in all three runs; the printed cases were under the narrowed link. 0.5.0 had done so too.
- In `broad`, two readers expired beside the one that the audit used to excuse. The scrub now reads more on such nodes, and may have a part in that.

## After the first work on the wait

49ba9a16 and 7017591a in turn on a quiet machine, with default settings, 25 s of warm-up and 10 s measured. Every delivery was checked. The host kept the
cores waiting for 5.8 s in the first old run, and under 2 s in the others.

| Workload | Old p99, ms | New p99 | Old server cores | New server cores |
| --- | --- | --- | --- | --- |
| 3 nodes | 23.8, 26.8, 24.4 | 17.7, 17.4, 19.1 | 2.86, 3.07, 2.83 | 3.97, 3.98, 3.82 |
| 48 nodes | 36.9, 35.6, 35.8 | 25.6, 25.1, 25.1 | 6.86, 6.16, 6.17 | 9.28, 8.93, 8.77 |

| Means of the first new run, ms | arrived | gathered | encoded | applied | merged | sent | delivered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 5.79 | 0.19 | 0.22 | 2.02 | 0.31 | 0.67 | 1.19 |
| 48 nodes | 9.61 | 0.48 | 0.28 | 3.08 | 0.39 | 0.91 | 1.35 |

So the wait fell by 27 to 30% for about 40% more cores. How much of that a shorter tick alone would have bought was not measured. The way to the leader, which is mostly the tick, is
still over half of the wait. In that build busy followers applied their entries too seldom, a bug that was fixed next.

An earlier set of single runs says little, since the host withheld 20 to 297 s in each. Old and new had 43.8 and 39.4 ms on three nodes, and 504 and 40.2 on 48.
Both fell about 13 s behind on `capacity.json`.
