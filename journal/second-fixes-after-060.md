# The second session of fixes after 0.6.0

It began at 989302c5. [The account](account-of-the-round.md) gives each listed bug's state, and the README those that are open.

## What the fixes cost Tidewell

48 nodes, 150,072 writes a second, 25 s of warm-up and 15 s measured, three runs each in turn. Every delivery was right in all runs.

| Commit | Wait, p99 (ms) | Servers' cores | Wait for the host's CPU (s) |
| --- | --- | --- | --- |
| ff4a6057 | 39.4, 36.4, 37.1 | 7.03, 6.33, 6.55 | 62, 1, 2 |
| 69b07b00 | 36.9, 36.9, 37.6 | 6.57, 6.70, 6.84 | 3, 1, 1 |

The medians of CPU time differ by 2%, which is within 0.6.0's own range. The first session's runs were on a noisy host (10 to 373 s of waiting), and show nothing:
ff4a6057 had 38, 60 and 254 ms with 6.8, 7.8 and 7.1 cores, and 989302c5 had 238, 54 and 37 ms with 8.9, 7.4 and 6.6.
