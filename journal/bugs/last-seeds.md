# Three seeds of the last campaign

**Found by** the simulation: `./braid simulate --runs 1 --seed N` at 239df2cd. They were traced with printing in a scratch copy. Neither the product nor the checker was changed, so all three still fail.

## 7009836, "A reader of lost changes was not told": the checker's fault

**How it showed.** Shard 1 lost two of its voters. Stream 0 had got changes that the recovery later lost, and by then had no partition of that shard. After the crash, `browser7` resumed
from a cursor past those changes, to read until now. It got 37 changes, all of shard 0 and none lost, and finished without an error.

**Cause.** In the history's order, the voters crashed at 5909, the reader opened at 6556 and finished at 6635, the preview was answered at 6637, and the recovery at 7285. So the reader had
finished before the recovery was ordered, when nothing was given up yet. `Reading.verifyStoppedByLoss` excuses a finished reader only if it opened before the crash. The earlier fault in `SimCluster.learn` is a different one.

**Test.** With one more excuse in the copy, for a reader that finished before the preview was answered, the seed passes every check. That excuse was tried on no other seed.

## 7004632 and 7005111, "service to return without node": the product's fault, open

**How it showed.** A node died while another was being removed. A third was killed and restarted exactly 10 s after the death. Two shards of 200 then waited for the dead node for the whole minute.
That breaks the promise that others may restart once a node has been dead for 10 s.

**Cause.** A living voter's replica moved to node 12 just before the dead voter would have been marked absent. That needs 5 s of silence at both other voters, and each replica's `RollCall`
counts for itself, so the new one began again.

| Seconds after the death | 7004632, shard 62 | 7005111, shard 116 |
| --- | --- | --- |
| The new replica is made | 4.6 | 5.5 |
| The living voter has left | 5.5 | 6.0 |
| The absence is recorded, if the kill is put off | 10.4 | 10.5 |

With the kill put off to 15 s in the copy, both seeds pass. On four nodes with one shard, the absence takes 6.1 s, but 10.1 to 10.4 s if a drain begins 4.4 to 5.3 s after the death.

**Fix.** None. The README lists it.

**Test.** `MoveAfterADeathTest` is expected to fail. With the kill one second later, it passes.

## Not traced

- Shards 63 and 117, which ended with the same voters and the same wait as 62 and 116.
- Whether a second move begins the count once more. The code suggests so, and then 10.5 s is no bound.
- The bug on real nodes.
- 7010721, "A cursor expired though nothing after it was trimmed". The README lists that symptom, but this seed's cause was not checked.
