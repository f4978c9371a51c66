# What closing the losses cost

0.6.1 (9ced6fd5) and the fixes ran in turn, three times each, on a separate machine of 32 AMD EPYC cores. Every delivery of every run was right.
"Withheld" is how long that machine's CPUs waited for its host during a run. Nothing here was meant to be faster.

## `tidewell-faults.json`, 15 + 150 s, against 848bd2dd

| | Wait p50, ms | p99 | Longest | Server cores | Withheld, s |
| --- | --- | --- | --- | --- | --- |
| 0.6.1 | 25.2, 24.1, 23.4 | 52.0, 37.4, 36.6 | 449, 444, 426 | 7.7, 7.0, 6.6 | 94, 2, 2 |
| With the fixes | 24.3, 24.2, 24.1 | 37.9, 37.6, 37.4 | 463, 440, 373 | 7.0, 7.0, 6.9 | 3, 2, 2 |

No cost shows: the medians lie within 0.6.1's range.

## `tidewell-3-nodes.json` and `tidewell.json`, 25 + 15 s, against ba98c6af

The host withheld 350 to 790 s of CPU in each pair of runs, so these show only that all deliveries were right. The waits are the host's, and must not be quoted.

| | 3 nodes: p99, ms | Server cores | 48 nodes: p99, ms | Server cores | Withheld, s |
| --- | --- | --- | --- | --- | --- |
| 0.6.1 | 148, 61, 38 | 4.3, 4.3, 3.7 | 995, 379, 297 | 10.8, 12.4, 11.4 | 670, 456, 348 |
| With the fixes | 245, 47, 45 | 4.1, 4.2, 3.7 | 226, 465, 346 | 12.1, 11.5, 11.0 | 794, 460, 409 |

The journal's tail costs a commit one more write call, and [2 to 6 µs](torn-or-damaged.md). The other fixes were not timed one by one.
