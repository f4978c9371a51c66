# A Kafka record without a key was read in another partition than its producer chose

**Found by** a tester, in a table with 2 partitions and 8 streams. Six of eight such records were acknowledged and read elsewhere.

**Cause.** A stream that has none of the table's partitions cannot hold a record, and the next stream's partition took it.

**Fix.** Such a record is refused with `INVALID_RECORD`, and the message names the cause.

**Cost.** On such a table, a producer without keys that lets the client choose partitions now gets errors.

**Test.** `DecoderTest.recordWithoutAKeyIsRefusedWhereItWouldBeReadInAnotherPartition`.
