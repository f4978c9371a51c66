# The baseline

Later versions are measured against commit `c74d947`, "Baseline: run Tidewell end to end on 48 nodes". All figures are
from one otherwise idle 32-core AMD EPYC virtual machine with JDK 17, with `./braid bench workloads/NAME.json`.

## Its figures

Full length, one run each. Every run passed every check, with no empty partition read and cursors of 36 bytes.

| Workload | Live wait p50 / p99 / p99.9 / max, ms | Cores, servers + clients | Largest node, MB |
| --- | --- | --- | --- |
| `tidewell` | 25 / 69 / 201 / 330 | 7.4 + 4.2 | 489 |
| `own-feeds` | 23 / 37 / 49 / 122 | 6.4 + 1.8 | 502 |
| `tidewell-faults` | 24 / 40 / 248 / 1,565 | 6.8 + 3.8 | 546 |
| `faults/minute-behind` | 25 / 60 / 179 / 363 | 7.8 + 4.2 | 472 |
| `faults/rolling-restart` | 25 / 41 / 68 / 186 | 7.9 + 4.0 | 499 |
| `reshuffles/storm` | 13 / 1,172 / 3,523 / 4,424 | 3.8 + 0.6 | 697 |

In the `tidewell` run the virtual CPUs waited 33 s for the host's, and the generator itself was up to 279 ms late; most
seconds had a p99 near 40 ms.

## Against `a83d3ed`

`tidewell` with `--set warmup_s=25 --set measure_s=20`, alternately, three runs each: median (range).

| | Baseline | `a83d3ed` |
| --- | --- | --- |
| Wait p99, ms | 37.4 (36.9 to 37.4) | 37.1 (36.6 to 37.9) |
| Wait p99.9, ms | 41.5 (41.0 to 51.7) | 46.8 (44.3 to 47.9) |
| Server cores | 6.9 (6.6 to 7.0) | 6.8 (6.5 to 6.9) |
| Client cores | 3.8 (3.5 to 3.8) | 3.7 (3.5 to 3.7) |

There is no difference beyond the ranges. The work on speed came before the baseline, since the first whole cluster could
not hold Tidewell's rate at all: on three nodes of a busy machine it fell from 50,000 to 25,000 writes a second.

## Against `97f0480`

`tidewell` with `--set warmup_s=25 --set measure_s=15`, alternately, three runs each. Each commit ran its own benchmark tool.

| | Baseline | `97f0480` |
| --- | --- | --- |
| Wait p99, ms | 38.1 (37.9 to 44.8) | 37.1 (36.1 to 37.1) |
| Wait p99.9, ms | 58.9 (47.1 to 62.2) | 42.0 (39.9 to 42.0) |
| Server cores | 6.9 (6.8 to 7.7) | 6.0 (5.8 to 6.2) |
| Client cores | 3.8 (3.7 to 4.0) | 3.8 (3.6 to 3.8) |

The servers use 13% less. The wait is the tick's, and has hardly moved.
