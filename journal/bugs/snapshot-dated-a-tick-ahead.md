# A true snapshot was refused as a tick too new

**Found by** the simulation, with seed 931000053 and `--charged`.

**How it showed.** A snapshot from 8.408 s was refused as "last written at 8.416 s". Nothing was changed or lost.

**Cause.** An entry is dated at the end of its tick, and `BackupCheck` compares that date with the operator's time. `OldDisks` allows one tick for that, but reads the tick at the end of its story. Here it was 14 ms at the snapshot, as after every start, and had fallen to 2 ms by then.

**Fix.** A folder is refused only if its last write is dated more than 40 ms after the time, the longest tick that the load can call for. The 0.2 s that a setting allows was tried first, and let the newer folders of two tests pass. A folder does not record the tick that it had. `OldDisks` now gives the exact time, and allows nothing itself.

**Cost.** A folder that is really up to 40 ms newer passes this check. The nodes still compare their folders when they start. With a longer `tuning.tick`, add that to the time.

**Test.** `BackupCheckTest.aSnapshotAmidWritesIsAcceptedWithItsExactTime`.
