# Tests that failed now and then

CI refused three stretches of work in a row. Each failure was seen too late, and each run showed only the first module's.

| Test | Cause | Now |
| --- | --- | --- |
| `SteppingOverTest` (RW5, CD28) | [A bug](bugs/seek-refused-after-a-leave.md), not the one that was guessed | Fixed in the product |
| `KafkaSecurityTest` (CD23) | [A bug](bugs/revoked-consumer-got-a-false-cause.md) | Fixed in the product |
| `MovedFolderTest` (CD22) | A bug: a restore's name could be used twice | Fixed in the product |
| A port in use (CD26) | Seven tests closed a port and used it later | They reserve it, or hold it with a bound socket |
| `DebeziumTest`'s hang (CD24) | Not traced. Two whole runs of 50 cases at a load of 50 to 70 did not hang. Nor did it in ten whole runs of CI since, most beside other work. | Connect's stop and each statement have a limit |
| `MemoryTest`'s EOF (CD25) | Not traced. Five runs in a row passed at a load of 63 to 95. | Its floods again send all before they read |
| `ManualTest` (RW7, CD27) | A slip in a page that was never released | It runs first, with the formatter and the architecture's test |

Every test has ten minutes, in a thread of its own, and a failure prints its processes' logs and threads (`FailureReport`).

**How many JVMs (CD21).** Eight modules at once with four JVMs each allowed 32. Now two modules run at once. Maven then took about 24 minutes against 21, both beside much other work; one module at a time would have taken 40, by the modules' sum.
Debezium's cases were the longest path, at 987 s with one that timed out, and take 587 s two at a time.

## A node hung up on a Kafka client

`AllLimitsTest` passed nine runs of CI and failed the tenth (d1605634), with an end of file on a Kafka socket and no log.

- **Wrong guesses:** an eviction by the memory budget, and the collector. The budget held under 2 MiB, and pauses were under 20 ms.
- **The trace:** a thread that printed the loop's stack whenever it stood still, while the test's last steps ran in a loop. Two nodes stood still for over 4 s in `LagRound`,
  which read the retention of 1,024 tables for each of 4,096 streams. After 2 s a node takes itself for paused, and sends its Kafka clients away. The failing run itself left no evidence, so this is the likely cause.
- **The mend:** `KeptTimes` goes through a feed's tables once. The same probe then saw no stall of a second, at a load of up to 170. No test counts this work. The fixture now prints the node's log when a socket ends.

## Followers that told every bound

`AllLimitsTest` then failed at a7327d8a, when a call got no answer, and once outside CI with an `OutOfMemoryError` on three crowded cores. Followers had begun to tell their leader the bounds of all that they watch (`PieceCuts`).
With 4,096 streams of 1,024 tables, working those out held a loop for a second, and they were kept up to four times. A follower with over 16,384 now tells none. The largest live heap that was sampled fell from 166 to 148 MB of 256.
The probe then showed stalls of 0.6 to 0.8 s in adding and removing watchers, so the changed tables are now a bit set. Neither failure was reproduced, so these are the likely causes. The test itself got stricter, with names of 249 characters.

## A source that only seemed to fail

`SourceTablesTest` failed at a7327d8a, when `source add` exited with 1. A first copy of large rows ends its connection on purpose, to fetch one row at a time, and for that moment the source called itself failing.
The command only had to look then. Such a planned connection is no longer a failure, and the test checks the log for it.

## What fills a heap at all limits

Heap dumps of `AllLimitsTest`'s nodes, at 149 and 164 MB live, showed these holders.

| Holder | MB seen | Now |
| --- | --- | --- |
| Each open stream's partitions, 16 KB for 1,024 tables, and its place in each table's list of watchers | 56 | Unchanged. The limits bound it, at about 90 MB if one node merges all 4,096 streams. |
| The bounds at which a leader cuts its blocks, kept up to three times | 8 to 9, of over 40 possible | A shard with over 65,536 uses none. |
| The keys of the history's caches, which outlive their readers and were not counted | 4, of 64 possible | They count. |
| Kafka's buffer for decompressing | 8 | It is made at the first compressed batch. |

One run afterwards had at most 135 MB live, where two before had 138 and 164. The peak depends on which node merges most streams. Running out of memory was not reproduced, before or after.
