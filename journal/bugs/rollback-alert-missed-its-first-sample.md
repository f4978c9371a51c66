# `BraidRolledBack` stayed silent if the reader came before the first scrape

**Found by** an independent test on real processes.

**How it showed.** The counter was 1 from its first sample on, so it had no increase.

**Cause.** The alert went by the increase of a counter that starts with the process.

**Fix.** It goes by the gauge `braid_rolled_back`, which is what the doctor uses.

**Cost.** None.

**Test.** `RollbackAlarmTest` holds the gauge to the doctor.
