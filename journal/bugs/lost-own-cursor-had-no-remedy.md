# The tools gave only wrong remedies for a lost own cursor

**Found by** an independent test on real processes.

**How it showed.** After a restore the mirror was rightly refused. The doctor said to start its workers, and `group resume` reported success.

**Cause.** A worker never reported an own cursor that no node had accepted, and the remedies for a lost or expired checkpoint named a seek, which such a group refuses.

**Fix.** A cursor from before the last recovery is reported at once, since the coordinator checks those before any hand-off. The doctor then finds it lost, and says to rebuild the copy.

**Cost.** None.

**Test.** `WorkersOfALostHistoryTest.theDoctorNamesAGroupWhoseOwnCursorIsLostAndTheRemedyWorks`.
