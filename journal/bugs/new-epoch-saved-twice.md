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

**Later fixes.** A batch with a known trace was refused for 64 epochs and then taken. It is now refused for as long as it comes, so a producer whose new
records equal its old ones in every byte, timestamp included, must be made anew. After a loss, five batches with old timestamps are again refused beyond those
with traces, as in 0.4.0. If the marks themselves are lost, five batches are refused, and then up to five for each further node, since a Java producer may have so many
under way. Those pass only with a timestamp between the recovery and now (`Doubt`). A producer with a backlog, or with timestamps that are not the time, gets that many more errors.

**What was left.** That trusted the producer's clock, and [no longer does](clock-ahead-saved-a-batch-twice.md) for Java's client.

**Tests.** `KafkaProducersTest`: `restOfASavedBatchIsNotSavedAgainInANewEpoch`, `batchAtAPausedNodeIsNotSavedAgainInANewEpoch`, `batchIsNotSavedAgainThoughManyOfItsRefusalsAreLost`,
`batchesThatWereUnderWayAtSeveralNodesAreNotSavedAgainAfterTheirMarkIsLost`.
