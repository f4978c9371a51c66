# A default sarama producer failed a third of a flood

**Found by** an independent test of Kafka clients.

**How it showed.** Over 100,000 of 300,000 records for 32 partitions failed with a reset connection, on a healthy cluster.

**Cause.** A request could have 8 MiB. sarama gathers a megabyte for each partition, up to Kafka's 100 MiB.

**Fix.** A write may have a third of the memory budget, up to 100 MiB.

**Cost.** While such a request is saved, the node's other large writes wait.

**Test.** `PlainProducersTest.aRequestOfManyFullBatchesIsSaved`.

**What is left.** With a heap below 1,200 MiB a request can still be too large. To take any size, a node would have to save a request while it arrives.
