# A retry got WRITER_FORGOTTEN after 12 other writers

**Found by.** Three testers.

**How it showed.** A numbered HTTP writer saved one change. Twelve others each sent 100,000. Its retry then got 410, not its first answer.

**Cause.** A receipt had a number for each change, and a shard kept 2^20 in all. It dropped the oldest receipts first, however small.

**Fix.** A receipt keeps only the first number of each partition, since the repeat brings the partitions again. A writer with no more than a
ten-thousandth of the room never loses its receipts.

**What is left.** A request that touches over 100 partitions of one shard can still lose its receipt, once other writers' last requests have touched a million there.
It is then refused, and never saved twice. Keeping every such receipt could take hundreds of megabytes in a checkpoint, which may have 16.

**Cost.** Checkpoints hold the shorter receipts, which 0.4.0 would misread. Older ones are read as they are.

**Test.** `SequencerTest`: `aRepeatOfALargeBatchGetsTheSameAnswerAfterManyOthersAndACheckpoint`. `ProducerStatesTest`: `aSmallReceiptOutlastsLargeOnesOfOtherWriters`.
