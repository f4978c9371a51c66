# With moves, readers skipped changes of a table from 0.3.0 or earlier

**Found by** an independent test on real processes.

**How it showed.** After a merge of shards, a reader got 98,830 of 100,000 changes, and no error.

**Cause.** Such a table begins at a slot in the middle and wraps around. A move can give one shard its lowest and its highest partitions. One piece then spanned other shards' partitions, and a merger sorts whole pieces.

**Fix.** The merger divides a shard's pieces at that seam. It has to be the merger: stored pieces have the fault already, and replicas of 0.7.0 send them. A check of every piece for overlap was left out, since it would walk each index on the hot path; the seeded runs now have such a table in one run of three.

**Cost.** A piece across a seam is expanded and copied. Other tables pay for a loop over an empty array.

**Test.** `RangeMoveTest.aShardWithBothEndsOfAWrappedTableHidesNoChangeOfTheShardsBetween` failed with "A change was skipped".
