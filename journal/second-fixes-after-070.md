# The fixes at the limits, after the work on speed

Each bug has a file in [bugs/](bugs/README.md). This page has what is open, and what was and was not checked. [The runs at ten times the usual](limits-of-071.md) and [those on separate servers](full-proxies.md) have their own.

## What the testers found

| Tester | Finds | Still open |
| --- | --- | --- |
| The core on up to 99 nodes, with real power cuts | Two hangs, one of them a regression, and one that did not repeat cleanly | That one: waits of 6 to 11 s when all third replicas are cut off. The simulation has 0.4 to 2 s (`LostProxiesTest`). |
| A record against every promise | Five waits and needless errors, one of them a regression | A new snapshot without the catalog, and a new HTTP writer without a shard |
| Sources, erasures and Debezium together | Two losses, seven wrong answers and seven hangs or errors | |
| The fix for compacted topics | A hole in it, and four regressions | |
| The second sync, and recoveries | One wrong preview, which 0.7.0 has too | |
| A new table's first changes | Two regressions, and a slot that was left behind | |
| Clocks, spellings of keys, and large values | Two regressions, one of them a narrow loss, and a hole in the fix for clocks | |

The first two found no loss and no wrong answer. Nobody has tested the fixes of the last four testers' finds, the turns of a crowd at one name, the order of a node's parents, or the pages of a reader that is behind.

## Open losses and wrong answers

- **A compacted topic's consumer can still miss keys** if the loss also takes a setting that shortened the history, or the backup is from before the upgrade. That is now a limit.
- With a fix left to try: a search for a time past retention over a record that was dated ahead; a plain Kafka batch that is saved in part on a full disk; a salvage's `put` beside another writer; needless notices after a hasty trim; a new table's first changes where they cannot be shown to be whole; `regclass` after a drop; progress in an older feed's topic; ids that hint at hidden tables.
- Seven entries went from the README to the limits, with proofs and no fix: three of Kafka's, three of harmless recoveries, and what is left of the made-up `ROLLED_BACK`. A second reader accepted them.

## Hangs that take plain use or one fault

Most of the README's waits remain, and many were only analysed: a dead node that holds up erasures, trims without the catalog, a write to a truncated table, and a narrow link. A quarter of slow hosts still cost 3 to 8 s.

**One crash is open:** [values of 8 MiB can still fill the smallest heap](bugs/large-values-can-still-fill-the-smallest-heap.md). It failed one run of the CI, which was then run again with no fix for it.

## Costs

- The second sync adds about 0.5 ms to the median on three nodes. The p99 was 15.4, 15.5 and 15.0 ms, against 14.6, 15.0 and 15.7.
- While any topic is compacted, idle shards log a few entries. By reasoning alone, an idle library reader can then get `CURSOR_UNSAFE` after a restore where it did not before. Neither that nor the further rewrites of compacted topics were run.

## Checks

- The audit had no whole run. Its `heavy` passed once. Its `broad` failed once on the earlier code and passed four times with priority over the other work, one of them before any change, so its failure is not shown to be mended. The scripts of 0.7.0's bugs were run again only for sources and a few others.
- Of 1,600 fresh seeds on four builds, four failed. One was the checker's fault, two were bugs that are fixed, and 1150666 (moves, charged) is open without a test.
- The fuzzers got through one seed, whose secured half timed out. The soak lost and leaked nothing, but had no control for its slow restarts.
- The machine's load was 100 to 500 for most of the time, so no wait that was measured on it says much.
- The narrow relay is held to 0.5 s again, and `peak-worst.json` has its narrow link for 4 s again.
- Tests that failed once under that load, and passed afterwards without a trace of the cause: `TlsConnectionTest` (150 repeats passed), `WorkersTest`, `WideGroupTest`, `HalfCloseTest`, `StalledReadersTest`, `CompactionTest`, `WaitingTailTest`, `NativeSecurityTest`, `OutsizeValuesTest` and `AllLimitsTest`.
- The source's model test passed 24, 16 and 32 seeds on PostgreSQL 14, 15 and 18, before its last two fixes, and 155 of 156 on earlier builds. The cost of this time's fixes of sources was not timed.
- A second reader finds `CopiedSource.isGap` weaker than before: a needless refusal passes in runs with moves and a loss. `LateAtTheGateTest` is marginal. Nobody has read the last changes of `LoansTest` and `KafkaStartsTest`.
- Testers agreed with the changed tests that they read. They note that `RoundsTest`'s floor fell with the second sync, and that `OutsizePage` tells live pages by the wall clock, which only chooses a queue. `CopiedSource.finish` had a second reader too. The rewritten `CompactedRestoreTest` has had none since its last change.
