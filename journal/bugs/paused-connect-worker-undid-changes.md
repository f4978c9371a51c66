# A worker of Kafka Connect that was paused put old events behind newer ones

**Found by** an independent test. Thousands of keys read paid, shipped, paid, with no error.

**Cause.** Nothing fenced the old task's producer. Kafka does that with transactions, which Braid lacks.

**Fix.** A producer whose `client.id` begins with `exclusive-` gets an id with a turn, counted in a register. Each partition keeps the latest id of that name among its producers' marks, and refuses earlier ones in the same entry that would save them. The recipe sets such an id.

Fencing by Connect's default id would have ended workers on many hosts that share a connector's name. The order of arrival at a partition is not enough, since the old task may write there for the first time. A timeout in the producer does not stop the queue behind it.

**Cost.** One register write when such a producer starts, which needs shard 0, and one more mark for each of its partitions. It works once the cluster has version 9.

**Test.** `ExclusiveProducersTest`.
