# Compressed fetches

Kafka serves its producers' compressed batches. Braid makes its own, and [sent them plain](kafka-reads.md), so two independent tests found ten times Kafka's bytes at each consumer.

| Option for the default | Verdict |
| --- | --- |
| The producer's codec, as on Kafka | Braid does not store it, and a feed mixes tables. A kafkajs consumer of a zstd producer works on 0.6.1, and would have stopped. |
| gzip, which every client has | Not timed. At about 100 MB/s, Tidewell's 40 MB/s would take nearly half of a frontend's one loop. |
| zstd from Fetch 10 on, as the protocol allows | kafkajs sends version 11 without that codec, and Java's needs a temporary folder that may run code. |
| **LZ4 for Java's client and librdkafka, which always have it** | Chosen. A feed can choose another. |

A batch is kept plain, and is compressed for the first consumer that takes it so. A consumer's limits count what is sent, and the node's own 8 MiB what is encoded, so one fetch cannot hold the loop for longer than before by much.

| The tests' scripts, on three cores | Producer's bytes, with zstd | 0.6.1 | Now |
| --- | --- | --- | --- |
| 20,000 events like Debezium's | 1.0 MB | 9.8 MB | 1.9 MB |
| One order of 500 bytes | 48 | 575 | 103 |
| Those orders a second, over a round trip of 100 ms | 123,000 from Kafka | 13,600 | 53,800 |

**What it costs the wait** did not show. Sixty teams at Tidewell's rate, written by the library, had 7.4 + 15.2 cores (servers + clients) with LZ4 from 2 KiB, and 8.8 + 14.1 without. These are single runs, and the host held the second back, so their waits (a p99 of 114 and 528 ms) say only that LZ4 is no large loss.
I had begun at 16 KiB, to spare live consumers, and lowered it after that run. [The wait](kafka-wait.md) has the set-up.

## Headers

Braid's three headers now replace any of their names, so a record that passes through topics keeps three. A feed without them gives a record's headers as they were written.
