# After a power cut, recent damage passed for a torn write (partly open)

**Found by** reading, and then shown in the simulation. A write was on two disks. One was emptied, and the other lost power and had that record damaged. The shard went on without the write and told nobody, where two lost disks should make it wait for an operator.

**Cause.** With shared copies [the journal's mark](damaged-journal-vouched.md) was never synced, so a power cut took it back to the kernel's last write-back.

**Fix.** A worker of its own syncs the mark 0.25 s after a commit.

**Cost.** One thread, and up to four syncs a second on a node that is written to. No commit waits for them. Not timed.

**What is left.** The last quarter of a second. A damaged last record and a torn one are the same bytes, so only a second sync before each acknowledgement could tell them apart.
That would double every write's wait for the disk, for a case beyond the limit of one lost disk. To call every torn end damage would need an operator after an ordinary power cut.

**An attempt that worked, and was not landed.** With one changed line in `Journal`, every commit synced its mark, as those of an only copy do. `soIsDamageToTheLastWrite` then passed, and `CostTest` failed for the doubled syncs.
A lone HTTP writer on three real nodes waited 4.95, 4.81 and 4.32 ms at the median, against 4.58, 4.51 and 4.50 ms (alternating, on a busy shared machine). Load, slow disks and full ones were not tried.
So a fix exists. It changes the timing of every commit, real and simulated, and came too late in the round's last session to run the fault tests on it. Whoever takes it up can delete the mark's worker, and should check full disks that copy on write, where a mark without room would then hold up commits.

**Tests.** `TwoLostDisksTest.soDoesOneThatIsDamagedAfterAPowerCut` failed without the fix. `TornOrDamagedTest.soIsDamageToTheLastWrite` is expected to fail.
