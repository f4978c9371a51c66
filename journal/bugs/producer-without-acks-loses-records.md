# A Kafka producer with acks=0 loses records though no node fails

**Found by** a review of [an earlier fix](flood-without-acks-lost-records.md). It is open.

**How it showed.** Each case ran on one real node.

| Case | Saved | Without the trigger |
| --- | --- | --- |
| librdkafka sends a record of 1.5 MB, and 1,000 small ones behind it | None of them, and none on Apache Kafka either | All |
| 20 clients reset their connections, with about 78,000 records still in their own sockets | 22,398 of 100,000 | All, after a plain close |
| 900 clients reset theirs once the node's kernel has everything | All 135,000 | All |
| 900 clients write and close, with `max.connections` at 1,000 and a heap of 256 MB | 104,158 of 135,000 | All, with the default of 10,000 |

**Cause.** A close is the only way to tell such a producer of a refusal, and the requests behind that one go with the connection. A reset drops what the client's kernel has not sent.
Exited producers beyond half of the places are read at once, and the memory budget evicts them.

**Why it is open.** Nothing was changed. If the connection stayed open, a producer could be refused for ever without a sign. No node can save what was never sent. And with more places, exited producers
shut out all other clients, as they did before that limit.

**Test.** The known issue `producer-without-acks-loses-records` shows the first case.
