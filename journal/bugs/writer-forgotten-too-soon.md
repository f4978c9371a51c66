# A retry got WRITER_FORGOTTEN after 12 other writers

**Found by.** Three testers.

**How it showed.** A numbered HTTP writer saved one change. Twelve others each sent 100,000. Its retry then got 410, not its first answer.

**Cause.** A receipt had a number for each change, and a shard kept 2^20 in all. It dropped the oldest receipts first, however small.

**Fix.** A receipt keeps only the first number of each partition, since the repeat brings the partitions again. A writer with no more than a
ten-thousandth of the room never loses its receipts.

A request that touches over 100 partitions of one shard can still lose its numbers, once other writers' last requests have touched a million there. It keeps its stamp and checksum.
For an HTTP writer, the leader then finds the changes in that entry of its history, and answers with their numbers (`Recollection`).
At first only a writer's last receipt kept those, so a request with over 1 MiB for the shard was still refused. Now its last 32 do, which covers the largest request.

**What is left.** If retention has removed the entry, or another batch in it has the same changes in a partition, the retry is refused, and never saved twice. The answer has a number for each partition, which nothing else
holds then. Keeping them for 10,000 writers could take gigabytes in a checkpoint, which may have 16 MB.

For the same changes twice, these were thought through and not built:

| Option | Why not |
| --- | --- |
| Keep the batch's place in its entry | History has the changes by partition, and not whose they were. With three batches, second place may mean the first or the second match. |
| Take either match | Two writers could be given one number, and the answer would differ from the first. |
| Give each wide batch an entry of its own | The leader cannot tell a numbered writer's batch from a plain or a Kafka one, so most batches under load would each cost an entry. |

**Cost.** Checkpoints hold the shorter receipts, which 0.4.0 would misread. Older ones are read as they are. Receipts without numbers take under 8 MiB there, at 10,000 writers with 32 each.

**Test.** `SequencerTest`: `aRepeatOfALargeBatchGetsTheSameAnswerAfterManyOthersAndACheckpoint`. `ProducerStatesTest`: `aSmallReceiptOutlastsLargeOnesOfOtherWriters`. `WideRetriesTest`. What is left is the known issue `wide-retry-forgotten`.
A review saw the first case of `WideRetriesTest` fail without the search, and the second without its check for a double.
