# A recovery's preview took two damaged disks for witnesses

**Found by** an independent test on real processes.

**How it showed.** Two journals had lost an acknowledged write, and their shard rightly waited. The preview said that the survivors agreed, and that "without nodes -" nothing would be lost.

**Cause.** Any voter with a log counted as a second survivor, and the report assumed that some node was missing.

**Fix.** A replica that knows that it has lost data is no witness, nor is one with a torn write beside it. The preview then says that no second log rules out a loss, and blames the disks if no node is missing.

**Cost.** None.

**Test.** `TwoLostDisksTest.aDamagedJournalCountsAsALostDiskAtEveryStart`.
