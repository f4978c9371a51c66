# An interrupted join left a member that stalled its group for good

**Found by.** A tester.

**How it showed.** A task was cancelled inside `join`. The next worker got none of 200 changes in 20 s.

**Cause.** The join went on, on the loop. Its worker sent heartbeats, but nobody had it, so it released nothing.

**Fix.** A worker or a reader that opens after its caller was interrupted, or its future was cancelled or timed out, is closed.

**Cost.** None.

**Test.** `EndingTest.aJoinThatItsCallerHasGivenUpLeavesNoMember`.
