# A paused node stalls its Kafka clients

**Found by** a review. It is the clients' doing, and the same on Apache Kafka.

**How it shows.** A producer's node is paused. Every shard keeps its majority, yet the next write waits for the client's own timeout.

**Cause.** The request lies in the socket of a process that does not run, whose kernel keeps the connection alive. Kafka's protocol has no message by which another broker
could call it back, and a stock client gives up a request only when its connection closes or its timeout ends.

**Why no node can mend it.** Only the paused node could answer or close that connection, and it can do nothing. Braid's own library pings its connections, and so notices.

**On Kafka 4.4,** with three brokers, a default librdkafka producer's write took 70 s once its leader was paused. On Braid it took 70 s too.
The [experiment](../../experiments/kafka-client-faults/README.md) repeats that.

**What users can do.** Lower `request.timeout.ms`, or `socket.timeout.ms` in librdkafka. The manual says so.
