# One run of batches for each Kafka partition

The frontend had its own copy of the fan-out: flows with rings, leading and trailing ones, convoys, holds and turns, on top
of the node's, which does the same for every reader. Each trailing flow encoded its own batches, so a crowd that was behind
was encoded five times over ([kafka-reads](kafka-reads.md)). The cache had a limit of its own, outside the memory budget.

| Option | Verdict |
| --- | --- |
| A subscription for each consumer and partition, with batches remembered by page | No logic in the frontend at all. But 1,920 subscriptions on a tick of 2 ms are a million deliveries a second, and history is not cut into the same pages twice. Not built. |
| Batches in files, sent with `sendfile` | Disk space that nothing accounts for. Not built. |
| One run of batches, least recently used first out | A crowd that reads history pushes the live batches out within half a second (192 MiB at 500 MB a second), and live consumers then join the crowd. Not built. |
| **One run of batches; first out is the one furthest ahead of any consumer** | Chosen. |

A node knows where all its consumers are, so it can drop what will be needed last, which no general cache can. Consumers
that are close together then share one read of history with no rule that says so: the first pays for a batch, and it stays
for the next. What is left in the frontend is a `Filler`, a plain subscription that encodes what has no batch yet.

Pages wait in the filler as they came, and are encoded when a fetch is answered. That one rule replaced three: the deferral
of live pages, the count of consumers in a hurry, and the pause of a flow that was too far ahead.

## What it showed

Sixty consumers of 32 partitions on three nodes, at 150,000 writes a second from a cold start, on a 32-core virtual machine
that other work kept full, so that the consumers fell behind. One run each; samples of 10 ms from the same ten seconds.

| | Flows | One run of batches |
| --- | --- | --- |
| Deliveries a second in those seconds | about 4.5 million | about 9 million |
| Samples in encoding, all nodes | 627 | 244 |
| Samples in the threads that read history | 278 | 0 |
| Wait p50 at the end | 17 s | 0.8 s |

The machine's load differed between the runs, so only the samples for each delivery say much.

Half of the old cost of encoding was not encoding. Netty's default allocator, the adaptive one, spent it in a skip list
when it was given many buffers that live for seconds. Batches now come from the pooled allocator, as the sockets' buffers do.

## Every node serves

Four nodes for every 96 shards served all Kafka clients. At Tidewell that is 2.6 GB a second through four network cards.
Each client now ranks all nodes by a hash, and goes to the first that can serve.

The number of nodes could follow the load instead, as proxies do, and each batch would then be encoded on fewer nodes. But a
client that is moved while its old node is healthy has requests in flight on both, and a producer that is not idempotent
would have its records swapped with no failure at all. So the choice depends on nothing that changes. The price is that a
batch is encoded once on each node that has a consumer of its partition.

## The write path, not yet fast

The frontend waited for a tick before it sent to an intake, which waited for one too. Without the first, six teams of stock
consumers waited 53 ms at the median against 70 ms, in one pair of runs on a busy machine; a third run without it had 124 ms.
A round that is half full now goes at once. That did not raise the highest rate there: about 570,000 writes a second before,
and 550,000 and 350,000 after, at a load average of up to 100. Neither change has been measured on a quiet machine.

The nodes' loops were half idle at that rate. An intake has two rounds of 1.5 MiB open and sends each shard one part at a time, so
four intakes pass 6 MiB for each round trip to the slowest shard, and a million writes a second need that trip to take under 25 ms.
Compressed rounds would fit about twice as much into the same registers, and halve what they add to the journal. Not built.
