# Where Kafka clients are sent

Any node can serve any partition, so the leaders in a metadata answer are Braid's to choose. A request costs far more than
its bytes, and every node that serves a partition must encode it.

| Option | Requests a tick, for 240 consumers | Times a change is encoded |
| --- | --- | --- |
| A leader for each partition, spread over all nodes, as in Kafka | 1,920 | 1 |
| Four fixed leaders for neighbouring partitions | 240 with the range assignor, 960 with round robin | 1 |
| **One of four nodes for all of a client's partitions** | 240 | up to 4 |
| One of all 48 nodes for each client | 240 | up to 48 |

The counts are arithmetic. The second and third were built, and the second is in `experiments/kafka-fixed-leaders`. It has
no usable timing, because correctness decided first.

**kafkajs lost records with fixed leaders.** One of its sends goes to several brokers. If one dies, it retries only toward
brokers that have not answered, so partitions that have moved to one that has are left out, and the send succeeds
(`sendMessages.js` in 2.2.4). In the test with a killed node this showed as a reused sequence number. With one leader for
all partitions a send is one request, and it fails or succeeds whole. Beyond 96 shards a topic spans districts, and a
partition moves only within its own, so that still holds.

The price, in CPU profiles at 150,000 changes a second on three nodes, was 0.25 cores for encoding everything three times
with Kafka's record builder. Writing to the consumers' sockets took 0.9.

[kafka-reads](kafka-reads.md) says how one node serves its share.
