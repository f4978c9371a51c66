# An idempotent sarama producer stalled after a batch that did not fit the partitioner

**Found by** a test of declared partitioners. Every later batch of the partition got `NOT_ENOUGH_REPLICAS`.

**Cause.** The frontend refuses such a batch, so no intake sees its numbers. sarama neither uses them again nor takes a new epoch, and its next batch seemed to have overtaken one.

**Fix.** A connection tells the intake how many numbers right before a batch it has refused for good, and the batch may pass those. If the producer reconnects just then, it still has to be made anew.

**Test.** `PartitionersTest.anIdempotentProducerGoesOnAfterABatchThatDidNotFitThePartitioner`, which was expected to fail. It also shows that a batch which has really overtaken one still waits.
