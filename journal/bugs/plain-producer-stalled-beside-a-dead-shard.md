# One record for a shard without a majority held up all of a plain producer's answers

**Found by** an independent test of Kafka clients.

**How it showed.** Ten records for a healthy partition were acknowledged after 60 s, when the client had sent them again. Each was saved twice.

**Cause.** Answers leave in order, and a plain write waited for as long as its connection lasted.

**A fix that was undone.** If a shard's leader was silent for 3 s, its batch was withdrawn with `REQUEST_TIMED_OUT`, once a saved batch waited behind it or half of its timeout was over.
A batch for several shards was refused while one was silent.

An independent test of default clients showed that this was worse than the stall. With two of six nodes paused for 4 to 20 s, 10 to 22 of librdkafka's 50 keys ended on an old value, with no error, and sarama saved records twice
or used up its retries. The connection's newer batches for the shard were taken, and passed the withdrawn one's retry. So batches wait again, in order.

**Fix, for librdkafka and pinned tables.** A batch is handed back with `REQUEST_TIMED_OUT` once it has waited for half of its timeout (at most 15 s), a saved batch waits behind it, and its shard does not answer.
From then on the connection hands back every such batch for that shard, so none can pass a retry. When the shard is back, the node answers what has started and closes the connection. The client sends the rest again in order.

| Left out | Why, by reasoning |
| --- | --- |
| Hashed tables | A batch that is saved in part would repeat that part with each retry. |
| Java's client without idempotence | It puts each failed batch at the head of its queue, which reverses them. |
| sarama, kafkajs | They use up their few retries, where waiting gets them through. |

On six real nodes, four librdkafka producers wrote 87,774 records through outages of 6 to 35 s, and in a second run 165,125 through 20 and 40 s. Every key's records first came in order and ended on the newest, and none failed.
Healthy partitions waited 16.7 s at most, and had no record twice. kafka/06 passed three times, and so did its control.

**Cost.** A batch that reached the leader just before the outage can be saved beside its retry: 32 and 55 records in those runs. Before, that took an outage of 60 s. The client retries every 100 ms until the shard is back.

**What is left.** The first 15 s, and the whole stall for those left out.

**Tests.** In `PlainProducersTest`: `librdkafkaGetsItsOtherAnswersAndNoNewerBatchPassesItsRetry`, written with the fix, and `aKeyEndsOnItsNewestValueAfterAnOutage`. `aShardWithoutAMajorityDoesNotHoldUpTheAnswersForOthers` is still expected to fail.

**That second fix (09fe3684) is undone too.** A tester showed that each hand-back uses up a retry: with `retries` of 2 to 10, a 22 s outage failed
525 of 1,710 records, and none before. It also saved the batch under way twice after 15 s instead of 60. The bug is open again for all clients.

## Why no third fix was tried

Kafka's protocol answers a connection's requests in order. So the healthy batch's answer needs one for the stuck batch first. Success would be false, and a final error fails records that waiting would save.
A retriable error is the two fixes above, and a hang-up is the same to a client. No fix exists on one connection.

For pinned tables, the metadata could name a broker for each shard, so that clients open a connection for each. That changes how all clients are routed, and was not built. A hashed table's batch spans all shards, so it would not help there.

## Why the repeats cannot be ended

A request can hold a batch for a healthy shard and one for a shard that has just lost its majority, which no node knows yet. The first is saved. The request has one answer, so it waits, fails the second batch, or has it retried, and the last two were the fixes above. If it waits, the client times out and sends the first batch again. That retry has no number, so it equals a new send of the same records.

Holding back later batches would make repeats fewer and not end them, and would keep healthy shards' records from their readers. So this is now listed as a limit.
