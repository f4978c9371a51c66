# kafka-go without a group skips expired records (open)

**Found by** a reading of the manual (DC2).

**How it showed.** A reader at an expired offset goes on at the oldest record, with no error.

**Cause.** It raises its offset to the beginning before it fetches. Its requests are then those of a reader that asked for `FirstOffset`.

**Fix.** None was built. While the beginning is reported truly, both readers must get one answer. A false one, below every offset, would part them, but is itself a wrong answer to each program that asks for the beginning. Neither that nor Apache Kafka was tried: the Go module proxy could not be reached, so there was no kafka-go to run.

**Tests.** `KafkaFetchesTest.readerThatRaisesAnExpiredOffsetToTheBeginningIsRefused`, expected to fail.
