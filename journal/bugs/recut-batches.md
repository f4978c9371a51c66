# Idempotent producers' records were saved twice, called saved, or refused for ever

**Found by** independent tests with stock clients, and one with requests made by hand.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After two timeouts, librdkafka left 2, 3, 4, 3, 4. | A batch was known only by its last record, and librdkafka cuts batches short. | A trace also has the batch's count and range of timestamps. |
| After one kill, sarama's records were saved twice, and hundreds failed. | Any client could reuse numbers after one refusal, as kafkajs needs. | Only one that uses a number again after its final answer may. The same now holds in a fenced epoch. A refused batch's numbers can be passed. |
| 20 new records under an old number were called saved. | Only the first number was looked at. | The whole range must be old, and the client Java's or librdkafka. |
| A program's resend with its own timestamp was refused for ever. | Only a saved batch ended a trace. | So does a refusal that has arrived. |
| A pinned table acknowledged offset -1. | It kept five offsets, and Java has five batches in flight at each node. | It keeps five for each of the last three connections. |
| By reading: a plain write was never answered. | Its repeat can be acknowledged without sequence numbers, and `WriteQueue` threw. | It is answered without an offset. |

[The design](../kafka-recut-batches.md) has the options.

**Cost.** A mark has up to 12 bytes more for each traced batch. For 15 minutes after a reconnection a pinned table keeps ten more offsets. A very old retry of another client than those two fails, as on Kafka.
After a reconnection, a client other than Java's whose timestamps do not rise can fail as many new records as its traced batches held.

**Tests.** `RecutBatchesTest` and `WriteQueueTest`. The simulation's librdkafka lets records expire and cuts its batches again, and it has a sarama.
`KafkaProducersTest` allowed Java's client six failures where the manual says five for each node, and so passed only with some seeds. It now allows those only if the marks were lost, and has the two seeds that were left out.

**What is left.** A batch that is cut short in a new epoch can be saved twice in part if it has records that are equal in every byte. A retry that is dated anew in a new epoch is not recognised.
An offset is still -1 after three changes of connection. kafkajs still fails after 256 reused batches in 15 minutes, and forgotten producers still get errors.
