# On a busy disk the scrub fell behind

**Found by** a review of the docs (DC27). With a disk that was busy for half of each second, damage was not found within half the retention.

**Cause.** A pass that was behind hurried only in the first fifth of each second, and waiting for the disk counted. So a busy disk got one step a second, whatever was due.

**Fix.** That limit is gone. A pass that is behind reads, one step at a time, until it has caught up.

**Cost.** An overloaded node gives the scrub up to one thread, not a fifth of one. It reads no more than a node with time to spare does. Not measured.
A disk from which one thread cannot read three times what history grows by still cannot keep the promise.

**Test.** `SlowScrubTest.onADiskThatIsBusyForHalfOfEachSecond`, which was expected to fail.
