# A coordinator's clock that was ahead made a new Kafka group skip records

**Found by** a review.

**How it showed.** A group set to `latest` joined, records came to an empty partition, and the group started after them. With a clock that was behind it got older records.

**Cause.** The time of joining was read from the coordinator's clock, and compared with the stamps of changes.

**Fix.** A consumer's first join draws a line (`Lines`): every shard is closed just past the highest stamp, and that is the time of joining. It is stored with the member's seat.

**Cost.** A new member waits two more round trips, or 1 s while a shard is down, and each shard gets two empty entries. Joins at the same time share them.
A shard that is down has [its own rule](silent-shard-hid-new-records.md).

**Test.** `KafkaStartsTest.coordinatorsClockDoesNotDecideWhichRecordsAreNew`.
