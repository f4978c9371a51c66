# After a restore and a repair, a group's copy kept a deleted row

**Found by** an independent test.

**How it showed.** A group had read a row that a restore then lost, and the database deleted it meanwhile. The operator checked the copy, which was right at that time, resumed the group and repaired the source. The copy kept the row for good.

**Cause.** A repair deletes only keys that Braid has. Neither Braid nor the database has any trace of this one, so no delete can be sent.

**Fix.** The source's problem, and so the doctor, says to empty such copies and fill them from a snapshot. So do `braid group resume`, before it resumes anything, and the steps after a loss.

**Cost.** An operator who resumes all the same still keeps the row.

**Test.** `SourceCommandsTest.aLostSlotAndARestoreOfBraidAreNoticedAndTheRepairSendsTheMissedDeletes`.
