# Repeated resizes left streams uneven

Found by a tester. Resizing 1,024 partitions to 5, 7 and 12 streams gave them 64 to 107 each. A feed of 24 prefixes had six empty streams of 24.

**Cause.** A resize moved whole shards whenever the streams divided them, though earlier layouts had cut those unevenly. And it cut by slots, not by partitions.

**Fix.** While the streams differ by more than a quarter, heavy pieces are halved by their partitions and shared out again.

**Cost.** Such a layout has a few more ranges.

**Tests.** `LayoutsTest.streamsDifferByAQuarterAtMostAfterAnySeriesOfResizes` and `noStreamOfAPrefixFeedStaysEmptyBesideOneWithTwoPartitions`.
