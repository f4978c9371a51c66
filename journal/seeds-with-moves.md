# The gate for moves, and why it did not hold

## The problem

Moves were to become the default after 15,000 fresh seeds with moves showed no wrong answer, and the audit passed with them. About 4,800 seeds ran, and 12 failed. So moves stay off.
The branch `moves-default` has the change of the default, with its tests and docs.

## What a seed costs

A seed with moves took 8.7 core-seconds on JDK 17, and the aim was several times less. That was missed.

| Suspect | Finding |
| --- | --- |
| The collector | 6% of the wall time, with a heap of 22 GB. |
| The compiler | 55% of the samples of a run of 40 seeds, or about 180 core-seconds for each new JVM. It is 4% in a warm one. So batches of 100 seeds are wasteful, and one long run is best. |
| One hot spot | None. Interface calls are 17%, decoding 9% and stack traces 5%. |
| Seeds that hang | None did. The one slow seed that was looked at, 89000391, has 200 shards, and spends minutes planning their repair after a forced recovery. |
| The ring of load reports | 11% of one profile, before its fix. |
| JDK 25 with compact headers | No gain in a cold run. A warm one took about 5 core-seconds a seed, which was not compared with a warm JDK 17 on the same cores. |
| `-XX:-StackTraceInThrowable` | A mistake. Netty's HTTP codec then cannot be loaded, every seed fails, and two runs were void. |

A campaign now prints its progress, with the oldest seed that is still running.

## The failures

Each fix of the product has a scenario, and those marked * were seen to fail without it. Each seed but the last was replayed with only the mended classes replaced, and then passed.

| Seed | Cause | Now |
| --- | --- | --- |
| 88100091 | **A reader skipped a change without a word, and this needs no move.** It began at the earliest after a backup. The backup had been about to trim, and the lost history had called that off. So the restored log gave another start for the same stamp. | A start that a recovery may have lost excuses nothing more (`LostStartTest`*). The price is a `CURSOR_EXPIRED` for a reader that is still below a trim then. `CURSOR_UNSAFE` was rejected, since it would hit every reader that is catching up. A rollback that nobody names still has the fault. |
| 88100125 | A reader from the earliest expired for a successor's trim of a partition that had left its stream. | The ended shard asks only if it owes the reader a change (`EarliestAcrossMovesTest`*). That also saves most of the questions. |
| 88100086 | The rig filled an emptied disk before the node had made its first file. | The rig starts such a node again. |
| 89000370, 89001070, 89001215 | One error stood for the losses of several merged shards, and named only the first. | It names all (`WritersAcrossMovesTest`). |
| 89021500, 89021655 | A successor's untold loss went back to all slots of the lost shard when it moved, so its sibling told it twice. | It keeps only its own slots (the same class). |
| 89001555 | A successor that had just been found elected a leader between the preview and the command, which was rightly refused. | The rig previews again. |
| 89001080 | Two restores of one backup gave a number to two shards. The writer knew the first, and wrote a slot in which it had lost nothing. | The check was made looser for just that case, and [restored](release-check-of-070.md) for the release. The word stays owed for the lost slots. Pausing a session that finds a new beginning was tried first, and did not help: it had been opened ahead. |
| 89001696 | The same reuse after a rollback that nobody names. A good write failed as invalid. | It gets `MOVED` (`WritersAcrossMovesTest`). |
| 89021149 | After all clocks had gone back twice, a start by time was refused for a minute, because too few clocks agreed. No answer was wrong. | It has the message of 89202045 below. |

Seeds from 88100000 ran on 9a7c0656, and those from 89000000 and 89020000 on 44ceba3c.

## Named writers

A move made a named writer open its name again, which no program should have to do for a move that nobody ordered.

| Option | Verdict |
| --- | --- |
| The library opens the name again by itself | Rejected. It would fence a rival that had rightly taken over, and HTTP has nowhere to keep the new epoch. |
| **Successors inherit the claim** | Chosen. A merge keeps the later epoch. |

What follows from that:

- An opening must not finish in a shard that has ended, since its successor may have the earlier claim. It is tried again.
- The library chains a batch when it is made, and no longer when a change is taken. Changes that come back from several ended shards are sorted by position first.
- Nothing reopens the name to prune inherited marks, so a shard leaves out those that its own has passed.
- My first version left the newest table of a mark to the shard. It sees only applied marks, so seed 13 of `RivalWritersTest` failed with pipelined batches.

The simulated copiers may no longer get `WRITER_FORGOTTEN` without a loss.

## The ring

Nodes with shards in several branches followed the head of their last shard, so two heads could follow each other, and nobody decided the tick. A head now goes on from the highest branch that it heads (`BeatAcrossMovesTest`*).

## The audit

`--moves` lets the shards follow the load, and also splits and merges them at random. In the scenarios of a forced recovery the orders come before the loss.

One run of eight scenarios on f281378d, at a load of 120 to 160, showed no wrong answer. Six passed. `heavy`, `broad`, `absent`, `slow`, `probes` and `upgrade` were not run, and nothing was run again after the fixes.

| Scenario | Failure | Now |
| --- | --- | --- |
| `faults`, `cuts` | The new driver took the refusal to move a shard that had just ended for an error. | It is expected. |
| `faults` | A table's creation timed out after 3 s while it waited for a split. By reading, an order that came meanwhile would have held that split up for five minutes. | A waiting table overrules an order (`BalancingTest`). A creation can still wait for a split. |
| `cuts` | Deliveries in a healthy stretch took 1.5 s. | Not traced. |

## The default mix

These ran on ff87bab8, from 89200000.

| Seed | Cause | Now |
| --- | --- | --- |
| 89200179, 89200572 | Each retired shard began an erasure's purge anew, and a line of them takes minutes. | A replica that goes after the purge is done does not (`ErasedKeysTest`*). |
| 89200789 | A needless notice of removed changes, without moves. Two streams' horizons had the same end of a stamp, which looks like the floor of a trim's note. | Open. It has the symptom of `NeedlessNoticesTest`, and the check still fails on such a seed. |
| 89202045 | Four clocks had been set right, and the fifth stayed days behind, so their leap was not believed. A start by time between the two was refused for as long. It needs no move. | A listed limit (`LaggingClockTest`). The check still fails on such a seed. |
| 89202733, 89202867 | Idle successors held up an erasure. | They pass with the mended cleanup, which that commit lacked. |
| 89202445, 89202585 | One node took about a minute to clear its journal for an erasure, and finished just too late. The first has no moves. | It waited for retention's later purges too. That commit lacked the fix ([the trace](seeds-of-070.md)). |
| 91000082 with `--moves`, from an independent test | A deposed leader lacked a new claim, and refused a checkpoint with `WRITER_FORGOTTEN`. It needs no move. | It commits an entry before it says so (`NamedWritersTest`). |
| 89201432 | A torn write beside a damaged disk, which is a listed limit. The rig put back a copy of that disk from before the shard began. | It then tries later copies. |
