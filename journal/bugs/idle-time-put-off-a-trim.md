# A kill after the first write in a long time kept it for the idle time too

**Found by** an independent test of the core. It is in 0.6.0 too.

**How it showed.** With a retention of 10 s, nodes were idle for 70 s, took one write, and were killed just as its file ended. It was served for 82 s more.

**Cause.** The `RunningClock` was saved only in the round after a file had ended. The restart found a reading from before the idle time, so the file's age was negative.

**Fix.** A round also saves the clock after a write. Saving it always was tried first, but a quiet cluster must write nothing (`ErasureTest`, `MembershipTest`).

**Left.** Such a kill still loses the time between the last write and its file's ending, or the idle time if the file ends within the round of the write. Files are then kept longer, never shorter.

**Test.** `RetentionTest.theFirstWriteInALongTimeSavesTheClock` failed without the fix.
