# A true snapshot can be refused as a tick too new (open)

**Found by** the simulation, with seed 931000053 and `--charged`.

**How it showed.** A snapshot from 8.408 s was refused as "last written at 8.416 s". Nothing was changed or lost.

**Cause.** An entry is dated at the end of its tick, and `BackupCheck` compares that date with the operator's time. `OldDisks` allows one tick for that, but reads the tick at the end of its story. Here it was 14 ms at the snapshot, as after every start, and had fallen to 2 ms by then.

**Not fixed.** The manual promises no such allowance, so the checker was left as it is, and other seeds can fail in this way. The product could allow the longest tick, but would then accept a folder that is really that much newer. There was no time left to weigh that.

**Test.** `BackupCheckTest.aSnapshotAmidWritesIsAcceptedWithItsExactTime`, which is expected to fail.
