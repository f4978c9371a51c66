# tail --group left out the first changes of a new stream

**Found by.** A tester.

**How it showed.** While `tail --group` was behind, the feed was resized twice. It printed later changes of some partitions without
their earlier ones, and no error.

**Cause.** A peek started each stream that it did not have at the first hand-off that told of it. That could be the second resize's,
though the first had made the stream.

**Fix.** A new stream is read from the last layout that the peek knew when it opened.

**Cost.** None.

**Test.** `HandOffTest.aPeekMissesNoStreamOfTwoResizesWhicheverItMeetsFirst`.
