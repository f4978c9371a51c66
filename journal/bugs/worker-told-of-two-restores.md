# A worker was told that two nodes of one restore had been parted

**Found by** seed 65016948 on the final code, in the last half hour. It is **open**, and no fix was tried.

**How it showed.** About 2 s after a named restore of stopped nodes, while nodes stuttered and restarted, a library worker got a final `WRONG_CLUSTER`: node 4 had the restore's history, and node 1 "another restore of that name".
The run ended there, so it does not show whether the two nodes would have joined.

**Cause.** Not traced. Nor is it known whether the last fix, [for old folders](old-folder-ignored-its-callers.md), has a part in it.

**Test.** `RestoredWorkerTest` replays the seed, and is expected to fail. It is no scenario, so the next change to the system may make it pass with the bug still there.
