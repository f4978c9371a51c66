# What the fixes of 0.5.0 cost, and the time bounds

All runs are from an otherwise idle virtual machine with 32 cores, which held every node and client. Every delivery was checked, and none was lost, repeated or out of order.

## Tidewell

`./braid bench workloads/NAME.json --set warmup_s=25 --set measure_s=15`, the two builds in turn, three runs each.

| Build | Wait p99 on 48 nodes, ms | Server cores | Wait p99 on 3, ms | Server cores |
| --- | --- | --- | --- | --- |
| 0.4.0 (8d99a7f) | 37.6, 35.8, 35.3 | 6.71, 6.05, 5.87 | 25.7, 24.6, 23.7 | 2.91, 2.85, 2.74 |
| With the first fixes (ad55e218) | 37.4, 36.6, 36.1 | 6.59, 6.23, 6.12 | 25.5, 24.1, 25.1 | 2.92, 2.80, 2.78 |
| 0.4.0, on another such machine | 35.8, 37.1, 36.1 | 6.14, 6.60, 6.30 | 24.3, 23.9, 22.3 | 2.86, 2.75, 2.70 |
| Beside that, with the later fixes (d0d817cb) | 36.4, 36.6, 37.1 | 6.37, 6.58, 6.68 | 24.1, 23.7, 25.3 | 2.82, 2.78, 2.88 |
| 0.4.0, on a third | 51.2, 35.8, 37.6 | 7.60, 6.12, 6.77 | 25.6, 24.4, 24.1 | 2.94, 2.91, 2.76 |
| Beside that, with still later fixes (a5183037) | 37.9, 37.9, 36.9 | 6.81, 6.87, 6.48 | 24.8, 25.3, 25.2 | 2.80, 2.93, 2.93 |
| 0.4.0, on a fourth | 35.6, 36.4, 35.6 | 6.13, 6.19, 6.01 | 23.4, 22.9, 23.7 | 2.69, 2.67, 2.74 |
| Beside that, with nearly all fixes (8f2d23eb) | 36.1, 36.1, 37.1 | 6.41, 6.38, 6.62 | 25.5, 25.2, 24.4 | 2.90, 2.86, 2.83 |
| 0.4.0, on a fifth | 36.9, 38.1, 37.1 | 6.63, 6.82, 6.53 | 23.9, 25.2, 23.6 | 2.72, 2.87, 2.74 |
| Beside that, with the last fixes (6a36beff) | 36.4, 36.9, 37.9 | 6.57, 6.69, 7.01 | 25.1, 27.1, 26.2 | 2.97, 2.89, 3.15 |

In the last pair, the medians on 48 nodes lie within 0.4.0's range, and on three the fixes cost 2.3 ms and 8% more server cores. In the pair before, they cost 0.5 ms and 5% on 48 nodes, and 1.8 ms and 6% on three. In the earlier pairs each median lay within 0.4.0's own range, though the third's is wide: its host kept the first run waiting. Each [bug's file](bugs/README.md) has what its fix costs in round trips and availability.

## Bounds that had been broken

Three runs of fb7e67f4. The host kept the virtual cores waiting for 80, 44 and 9 s in all, in this order, and the waits follow that.

| Case | Workload | Bound | Longest wait, ms | Kept |
| --- | --- | --- | --- | --- |
| A zone is cut off, on 48 nodes | `faults/zone` | 3 s | 1,327, 864, 688 | Yes |
| A restart at 1,000,000 writes a second | `faults/restart-under-load` | 3 s | 1,638, 545, 200 | Yes |
| A cold start | `speed/cold-start` | 1 s | 885, 963, 557 | Yes |
| 3,000,000 writes a second on three nodes | `capacity`, 10 s at the top | 1 s | 1,991, 145, 114 | In two runs |
| Sixty teams of HTTP workers, at a tenth of the rate | `tidewell-3-nodes`, `--http workers` | 1 s | 1,073, 1,114, 1,114 | No. The p99 was 137 to 148 ms. |
| Sixty Kafka teams that start at once | `tidewell-3-nodes`, no warm-up, `--braid-door read` | 1 s | 25,297, 19,005, 1,663 | No |

The workers' second was [a stall](bugs/slow-stream-lost-every-page.md), and is fixed: a5183037 had longest waits of 198, 193 and 184 ms. The Kafka teams were run again on 56b57d25, in turn with Apache Kafka 4 and the same clients:

| | Longest wait, ms | Client cores | Server cores |
| --- | --- | --- | --- |
| Apache Kafka | 8,585, 2,376, 3,031 | 12.8, 11.6, 11.5 | 10.2, 14.8, 13.3 |
| Braid | 2,785, 3,064, 2,785 | 15.8, 14.4, 13.8 | 7.1, 7.1, 7.5 |

From the ninth second on, Braid's longest was under 0.6 s in the four seconds that were printed. The generator's collector took 1.2 to 1.9 s of each of its runs. On a machine that others kept full, the generator was
9 s late and the teams 44 s behind. So the long waits follow the clients' cores. No stall was found for the first seconds, nor looked for at 3,000,000 writes a second.
 The cases with 576 shards and with 912 machines were not run.
