# After a power cut, recent damage passed for a torn write

**Found by** reading, and then shown in the simulation. A write was on two disks. One was emptied, and the other lost power and had that record damaged. The shard went on without the write and told nobody, where two lost disks should make it wait for an operator.

**Cause.** With shared copies [the journal's mark](damaged-journal-vouched.md) was never synced, so a power cut took it back to the kernel's last write-back.

**Fix.** A worker of its own syncs the mark 0.25 s after a commit.

**Cost.** One thread, and up to four syncs a second on a node that is written to. No commit waits for them. Not timed.

**What was left,** until [commits got tails](../torn-or-damaged.md). The last quarter of a second. A damaged last record and a torn one are the same bytes, so only a second sync before each acknowledgement could tell them apart.
That would double every write's wait for the disk, for a case beyond the limit of one lost disk. To call every torn end damage would need an operator after an ordinary power cut.

**An attempt that worked, and was not landed.** With one changed line in `Journal`, every commit synced its mark, as those of an only copy do. `soIsDamageToTheLastWrite` then passed, and `CostTest` failed for the doubled syncs.
A lone HTTP writer on three real nodes waited 4.95, 4.81 and 4.32 ms at the median, against 4.58, 4.51 and 4.50 ms (alternating, on a busy shared machine). Load, slow disks and full ones were not tried.

**A second attempt, which failed four fault tests.** Every commit synced its mark after its records, and the mark's worker, `markDue` and the unsynced writes of `EndMark` and `NumbersFile` were deleted.
`soIsDamageToTheLastWrite` passed as a plain test. The whole suites then ran once, and 150 simulated seeds passed.

| Module | Tests | Failed |
| --- | --- | --- |
| raft | 173 | 1 |
| broker | 84 | 0 |
| controller | 626 | 1 |
| testing/simulation | 1,252 | 3 |

`CostTest` had been changed beforehand to ask for one sync of the mark with each sync of records. The failure in raft, `JournalTest.oneSyncServesAllWhoAskInOneTurn`, also only counts syncs, and passed once it said two.
The other four were traced with copies of the tests, against the journal from before and after. All times are simulated.

| Test | Before | With the fix | Why |
| --- | --- | --- | --- |
| `LateKafkaWritesTest.aPinnedWriteThatWaitsBehindAFloodLapses` | A write behind a flood is answered in 1.0 s | In 8.4 s, and the test's client gives up at 5 s. The values' order is right. | Syncs take up to 300 ms, and a commit now waits for two. The old journal fails alike at 600 ms (12.2 s). The new one passes at 150 ms. |
| `LateAtTheGateTest.aLightWriterDoesNotStopABusyTable` | The longest pause is 1.3 s | 3.1 s, against a limit of 2 s | The same, with syncs of up to 200 ms. The old journal pauses for 4.9 s at 400 ms, and the new one for 1.95 s at 100 ms. |
| `ConsentTest.itCoversNoSecondRecoveryOfAShardWhileAnotherCannotBeCompared` | Shard 0 returns to nodes 1 and 2 | Only to node 2, so the test stops in its setup | A race. Before, the move to node 1 was planned before that node was listed as waiting for consent. Now the listing comes first. No shard moves to a listed node, and node 1 stays listed while one of its shards cannot be compared. |
| `SlowReadersTest.andSoDoesItsSlowReadersCatchingUp` | Mergers and rings hold 33,549,917 bytes at most | 34,650,894, against a limit of 33,554,432 | The margin was 4,515 bytes, and the timing shifted. With four other random sequences the old journal gave 28.7 to 33.5 MB, all within the limit, and the new one 30.7 to 34.6 MB, once over it. What holds the excess was not traced. |

None of the four showed lost data or a wrong answer. The first two are the fix's real cost: a slow disk acts as one that is twice as slow, and under a flood waits grow by more than that.
Halving those tests' sync times would pass them, but would ease them. To sync the mark beside the records, and not after them, would save the wait, but a power cut could then leave a mark ahead of a torn write, which reads as damage (by reasoning, not built).

In the lead's benchmark it was cheap. These are three runs each of Tidewell, in turn. Acknowledgements had a p99 of 40 ms in both.

| | Before | With the fix |
| --- | --- | --- |
| Readers' p50, ms | 24.4, 24.3, 24.3 | 25.7, 25.6, 24.6 |
| Readers' p99, ms | 37.9, 37.9, 37.6 | 39.4, 39.2, 37.6 |
| Servers' cores | 7.3, 7.1, 7.1 | 7.3, 7.4, 6.8 |

Because of the four tests the fix was not landed, and the bug stayed open. It needs shorter waits behind a flood on slow disks, a setup for `ConsentTest` that does not rest on the race, and the cause of the readers' excess.
The session had 25 minutes for this, and a run of the suites took 11, so none of these was tried. Nor were the tests on real nodes, or full disks that copy on write, where a mark without room would hold up commits.

**Tests.** `TwoLostDisksTest.aJournalThatIsDamagedAfterAPowerCutCountsAsALostDisk` failed without the fix. `soIsDamageToTheLastWrite` is now `TornOrDamagedTest.damageToTheLastWriteBeforeAPowerCutIsNoticed`.
