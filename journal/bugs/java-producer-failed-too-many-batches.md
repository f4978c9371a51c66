# After a forced recovery, a busy Java producer failed more batches than the manual says

**Found by** simulations of busy producers (EA11).

**How it showed.** About 50 batches failed in a partition on six nodes, where the manual allows 41.

**Cause.** When an intake has lost a producer's mark, it refuses five batches for each node, one in each epoch. The batches that were in flight behind each of those failed too, and were not counted.

**Fix.** Those get a retriable error. Java's client numbers them anew in its next epoch, where they count. That is what already happened if their refusals were lost. One that keeps coming for 10 s fails as before.

**Cost.** None seen.

**Test.** `KafkaProducersTest.aBusyJavaProducerFailsNoMoreBatchesThanTheManualSays`, which was expected to fail. The count was not measured with a real client.
