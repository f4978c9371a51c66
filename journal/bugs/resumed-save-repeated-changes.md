# `put --outdated save --resume` saved changes twice

**Found by** a tester of this round's fixes.

**How it showed.** A put of 30,000 salvaged lines was killed and resumed. About 150 changes were saved twice, all of keys that had changed since the recovery. Last values were right.

**Cause.** `SalvagedKey` had one flag for a change from before the first put, and for another writer's change after it. Only the second casts doubt on what that put saved.

**Fix.** Two flags. It costs nothing.

**Tests.** `InterruptedSalvageTest.aResumedSaveRepeatsNoLineOfAKeyThatHadChangedBefore` fails without it. On three real nodes the tester's script was exact with `save` and with `skip` (1 run each).

**Left.** A resumed put saves lines without a key again: `put` matches the table's changes by key. That is a known issue, with no attempt at a fix.
If a writer is not paused between the tries, against the manual, `save` repeats the lines of the keys that it wrote.

**Still open.** `InterruptedSalvageTest.aResumedSaveRepeatsNoLineOfAKeyThatSuchAWriterHasChanged` shows a key that another writer changes between the tries, and is expected to fail.

[Ids in a header](../salvaged-ids.md) have since replaced this fix, and closed what it left.
