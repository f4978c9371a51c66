# One record for a shard without a majority held up all of a plain producer's answers

**Found by** an independent test of Kafka clients.

**How it showed.** Ten records for a healthy partition were acknowledged after 60 s, when the client had sent them again. Each was saved twice.

**Cause.** Answers leave in order, and a plain write waited for as long as its connection lasted.

**A fix that was undone.** If a shard's leader was silent for 3 s, its batch was withdrawn with `REQUEST_TIMED_OUT`, once a saved batch waited behind it or half of its timeout was over.
A batch for several shards was refused while one was silent.

An independent test of default clients showed that this was worse than the stall. With two of six nodes paused for 4 to 20 s, 10 to 22 of librdkafka's 50 keys ended on an old value, with no error, and sarama saved records twice
or used up its retries. The connection's newer batches for the shard were taken, and passed the withdrawn one's retry. So batches wait again, in order.

**What is left.** The stall is open. A fix must keep newer batches behind a retry, which a plain producer does not mark as one.

**Tests.** In `PlainProducersTest`, `aShardWithoutAMajorityDoesNotHoldUpTheAnswersForOthers` is expected to fail, and `aKeyEndsOnItsNewestValueAfterAnOutage` guards the order.
