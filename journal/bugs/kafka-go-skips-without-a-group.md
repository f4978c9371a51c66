# kafka-go without a group skips expired records (open)

**Found by** a reading of the manual (DC2).

**How it showed.** A reader at an expired offset goes on at the oldest record, with no error.

**Cause.** It raises its offset to the beginning before it fetches. Its requests are then those of a reader that asked for `FirstOffset`.

**Fix.** None was built. While the beginning is reported truly, both readers must get one answer. A false one, below every offset, would part them, but is itself a wrong answer to each program that asks for the beginning. Neither that nor Apache Kafka was tried: the Go module proxy could not be reached, so there was no kafka-go to run.

**Tests.** `KafkaFetchesTest.readerThatRaisesAnExpiredOffsetToTheBeginningIsRefused`, expected to fail.

**Run later.** kafka-go 0.4.47 asked for offset 3 once ten records had expired. It got offset 10 and no error, from Braid and from Apache Kafka 4.4, in one run each.
A false beginning of 0 would not close it either: a reader that had stored offset 0 would still send a new reader's requests.
