# An idempotent Kafka producer's records were saved twice after a pause

**Found by** a tester, and in part known from a review. After one node was paused for 6 s, librdkafka producers had up to 741 records saved
twice, and keys went back. Java producers had over 100, when a refused record made them take a new epoch while batches were unanswered at the paused node.

**Cause.** A client that takes a new epoch numbers its unanswered records again from 0. The intake knew them only by checksums of the last five
whole batches. librdkafka drops a batch's expired records and adds new ones, and the Java client has five batches under way on *each* connection.
After a recovery, refusals were counted, also those that never arrived.

**Fix.** A batch leaves a checksum of its last record, which every remainder of it still has (`Traces`). A mark keeps five for the present
connection and ten for earlier ones. Beyond that, a timestamp covers the dropped ones for 15 minutes. A new epoch whose first batch has such a record is
refused with `INVALID_PRODUCER_EPOCH`, and a batch that comes again does not count as another refusal.

Doubting every batch whose timestamps are not later was rejected. A refusal in one partition raises the epoch in all, so partitions would refuse each other for ever.

**Cost.** The refused batch fails whole, with its new records. A mark is about 25 bytes larger, and up to 80 after reconnections. It has new fields at its end, and old marks are still used.

**Limits.** Records that are equal in every byte, timestamp included, cannot be told from repeats. They are refused for 64 epochs and then taken, so 64 lost
refusals in a row would let a repeat through. If the marks themselves are lost, five different batches are refused, and a Java producer may have more under way.

**Tests.** `KafkaProducersTest`: `restOfASavedBatchIsNotSavedAgainInANewEpoch`, `batchAtAPausedNodeIsNotSavedAgainInANewEpoch`, `batchIsNotSavedAgainThoughManyOfItsRefusalsAreLost`.
