# One record for a shard without a majority held up all of a plain producer's answers

**Found by** an independent test of Kafka clients.

**How it showed.** Ten records for a healthy partition were acknowledged after 60 s, when the client had sent them again. Each was saved twice.

**Cause.** Answers leave in order, and a plain write waited for as long as its connection lasted.

**Fix.** After 0.5 s the frontend asks the shard's leader, which answers however busy it is. If that is silent for 2.5 s, the batch is withdrawn and gets `REQUEST_TIMED_OUT`, once a saved batch waits behind it or half of
its timeout is over. A batch for several shards is not begun while one is silent, or each retry would repeat its other parts. To refuse every slow write would reorder a flood's batches with no fault.

**Cost.** An outage of over 3 s can now cause a retry, which may be out of order, where the write used to wait.

**Test.** `PlainProducersTest.aShardWithoutAMajorityDoesNotHoldUpTheAnswersForOthers`.
