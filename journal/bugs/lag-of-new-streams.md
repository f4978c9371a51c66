# The metrics and the doctor left out a stopped group's lag in new streams

**Found by.** A tester.

**How it showed.** A feed was resized after a group's last worker had left. With 265 changes waiting in the new streams, the lag was 0,
and `doctor` said that nothing was held up.

**Cause.** A group's record gains streams when it is next written, and nothing writes that of a group without workers. Monitoring reads
without writing, and listed only the stored streams.

**Fix.** A group's status has every stream of its feed, and counts a new one from the group's start.

**Cost.** None.

**Test.** `MonitorTest.theLagOfAStoppedGroupCountsTheStreamsThatItsFeedHasGainedSince`.
