# A retry got WRITER_FORGOTTEN after 12 other writers

**Found by.** Three testers.

**How it showed.** A numbered HTTP writer saved one change. Twelve others each sent 100,000. Its retry then got 410, not its first answer.

**Cause.** A receipt had a number for each change, and a shard kept 2^20 in all. It dropped the oldest receipts first, however small.

**Fix.** A receipt keeps only the first number of each partition, since the repeat brings the partitions again. A writer with no more than a
ten-thousandth of the room never loses its receipts.

A request that touches over 100 partitions of one shard can still lose its numbers, once other writers' last requests have touched a million there. It keeps its stamp and checksum.
For an HTTP writer, the leader then finds the changes in that entry of its history, and answers with their numbers (`Recollection`).

**What is left.** If retention has removed the entry, or another batch in it has the same changes in a partition, the retry is refused, and never saved twice. The answer has a number for each partition, which nothing else
holds then. Keeping them for 10,000 writers could take gigabytes in a checkpoint, which may have 16 MB.

**Cost.** Checkpoints hold the shorter receipts, which 0.4.0 would misread. Older ones are read as they are.

**Test.** `SequencerTest`: `aRepeatOfALargeBatchGetsTheSameAnswerAfterManyOthersAndACheckpoint`. `ProducerStatesTest`: `aSmallReceiptOutlastsLargeOnesOfOtherWriters`. `WideRetriesTest`. What is left is the known issue `wide-retry-forgotten`.
