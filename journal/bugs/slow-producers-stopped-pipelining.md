# A few slow Kafka producers made a healthy one wait for seconds

**Found by** a tester. It came with [the fix for floods](flood-evicted-plain-producers.md).

**How it showed.** Twelve producers sent large records over slow links to a node of 256 MB. A healthy librdkafka producer of another table then waited
5 s for its acknowledgements, and up to 39 s if those links went silent.

**Cause.** Their unfinished requests kept `Inflow` full, which gave every connection one request at a time. Each of librdkafka's many small requests then cost a round of replication.

**Fix.** Small requests are pipelined unless *whole* requests fill the inflow, which the node can work off without a client's help. The healthy producer now waits 0.2 s at most, in both cases.

**What remains.** While unfinished requests fill it, those over 32 KiB still come one at a time on each connection.

**Test.** `KafkaFloodTest.requestsThatNeverEndDoNotSlowAProducerOfSmallOnes`.
