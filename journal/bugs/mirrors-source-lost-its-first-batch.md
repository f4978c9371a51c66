# A mirror's test waited for records that its source had never saved

**Found by** CI, once: `MirrorMakerTest.intoBraidItCopiesATopicThatHasKeysInSeveralPartitions` did not get its 2,000 records, while the mirror's task was polling its source. It could have been a loss in Braid.

**Cause.** The test filled a new topic of the Apache Kafka broker with five requests in flight, and ignored the results. A broker that is still making a partition refuses the first batch and accepts a later one, since an unknown producer may begin at any number.
It then refuses the first for ever, with `OutOfOrderSequenceException: 0 (incoming seq. number), 95 (current end sequence number)`.

**Shown** with no Braid node in the path: the test's loop, paced by 1 ms every 20 records and with 10 ms between retries, lost about 20 records in 3 of 150 new topics.
The failed run printed neither its count nor the broker's log, so that this was its cause is inferred from the same symptom.

**Fix.** The source's producer sends one request at a time, and the test reads all 2,000 records from the source before it starts the mirror. The mirror's own producer, which writes to Braid, is unchanged.
