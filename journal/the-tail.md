# What makes the p99

**Problem.** With one log, three nodes had a p99 of 17.5 ms, where the set-aside commit 27879dc0 had 11 to 13.

## Threads that wait beside idle cores

History compresses a window for about 9 ms at a stretch, 33 times a second on each node. A thread that is queued behind it waits for the end of its time slice.
Background threads now yield every 0.1 ms. On 27879dc0 that took the p99 from 14.1 to 11.7 ms.
