# A commit during a leave never completed

**Found by.** A tester.

**How it showed.** `leave()` and then `commit()`: the commit had no outcome after 30 s, in 8 of 10 tries.

**Cause.** The commit sent a second leave, whose answer was dropped once the first had ended the membership.

**Fix.** Once a worker is leaving, a commit has the outcome of the leave, which commits all that is done.

**Cost.** None.

**Test.** `EndingTest.aCommitDuringALeaveHasAnOutcome`.
