# Ending a Kafka producer after a loss

**The problem.** After a restore or a forced recovery, a running producer got a counted number of errors and then went on ([the earlier design](kafka-producer-state.md)). That rested on each refusal arriving.
librdkafka takes a new epoch when a batch expires, and never sees that batch's refusal. Its program then saw a timeout and successes, and nothing about acknowledged records that were gone.

**The invariant came first.** The random runs excused a success after any error, also a timeout. They now require that a producer which wrote a lost record never succeeds again, and that one which began after the last loss never fails.
On the old code, seeds 30 and 35 of the first 40 broke the first rule.

| Option | Verdict |
| --- | --- |
| More counted refusals | Any number of them can be lost. |
| Refuse until a refusal has left on the same connection | It may have left for a batch that the client had given up. Reasoned, not built. |
| **Refuse the id for good** | Chosen. HTTP writers are treated so, and the id already says which recoveries preceded it. |

A refusal now writes nothing. That removed the doubts after a loss, and the question that a recovered intake put to every shard to learn whether it had lost marks.
A mark that is newer than the last loss still vouches for its producer, so one that an earlier release had told goes on after an upgrade.

**Which error.** On `INVALID_PRODUCER_EPOCH` Java's client takes a new epoch, and after 32,767 of them a new id, with no word. `PRODUCER_FENCED` ends the producer, but Kafka Streams takes it for a rebalance and keeps the producer.
Neither was run. An error of authorization should end both. `CLUSTER_AUTHORIZATION_FAILED` was built first, but the real client replaced its message with "The producer is not authorized".
`TRANSACTIONAL_ID_AUTHORIZATION_FAILED` keeps the cause, and `ProducerRecoveryTest` checks that it ends the real producer. Streams was not run through a loss. Other clients keep their errors.

After a forced recovery, real Java, librdkafka, sarama and kafkajs producers each failed all of 16 sends, and a new one of each saved all 16.

**Cost.** Programs must make a new producer, also after a recovery that lost nothing.

## Recut batches

Two cases that [an earlier fix](bugs/recut-batches.md) had left were written as nine variants in `RecutBatchesTest`. All nine saved records twice.

| Case | Cause | Fix |
| --- | --- | --- |
| A batch with equal records is cut in a new epoch | A twin of its last record passed for its end, and a twin of a refused piece for the program's resend. | A trace says whether its batch has equal records. Then only the count of refused records ends it. |
| A retry is dated anew in a new epoch | Every checksum covered the timestamp. | For clients other than Java's and librdkafka, a trace has its first record's checksum without it. From a match on, records are counted. |

The first costs a checksum of each record at the intake, for all clients but Java's. The second can refuse a new record that equals an unanswered one in all but its time.

## Not changed

A producer whose timestamps do not rise can still get needless errors after three reconnections, because a mark has room for 15 traces. A plain producer can still save its healthy shards' records twice in a long outage of another shard.
To answer its stuck batch with an error would let a later batch pass that batch's retry, and the key would end on an old value. `PlainProducersTest.aKeyEndsOnItsNewestValueAfterAnOutage` shows that.
