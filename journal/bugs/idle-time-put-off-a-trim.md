# A kill after the first write in a long time kept it for the idle time too

**Found by** an independent test of the core. It is in 0.6.0 too.

**How it showed.** With a retention of 10 s, nodes were idle for 70 s, took one write, and were killed just as its file ended. It was served for 82 s more.

**Cause.** The `RunningClock` was saved only in the round after a file had ended. The restart found a reading from before the idle time, so the file's age was negative.

**Fix.** A round also saves the clock after a write. Saving it always was tried first, but a quiet cluster must write nothing (`ErasureTest`, `MembershipTest`).

**Test.** `RetentionTest.theFirstWriteInALongTimeSavesTheClock` failed without the fix.

**Second fix.** Such a kill still lost the time between the last write and its file's ending, or the idle time if the file ended within the round of the write.
Now a file whose noted ending lies ahead of the clock counts as ended when the node finds it (`Inventory`). That age is never too high.
`RetentionTest.filesThatEndedBeforeTheClockWasSavedAgeFromTheRestart` failed without it. On real nodes that were given back an older `clock` file, the change went after 13 s, and after 67 s before.

**Left.** The correction is in memory, so a further restart before the trim starts that file's age again. `LostRunningTimeTest.aFileThatEndedAtAPowerCutIsTrimmedInTimeAfterASecondRestart` is expected to fail. Neither of these was built:

| Design | Why not |
| --- | --- |
| Move the clock up to the highest noted ending | Files of early releases note a wall clock's time. One from a leap ahead would age all others at once. |
| Save the clock before a file ends | It would close the gap, but every seal would wait on one more worker. That was judged too risky for the round's last hour. |
