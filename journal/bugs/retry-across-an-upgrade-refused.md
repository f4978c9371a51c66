# A saved Kafka batch was refused when it was retried across an upgrade from 0.3.0

**Found by** a tester. A batch with a null header value was saved by 0.3.0, and its answer was lost at the stop. The retry got `INVALID_RECORD`,
so the application might send it again.

**Cause.** A repeat must have the checksum that its number had. 0.3.0 encoded such a header differently.

**Fix.** A mark of 0.3.0 is compared by sequence number alone, as Kafka does.

**Cost.** Until a producer's first new batch after that upgrade, a number that it reuses for other records is not noticed.

**Test.** `KafkaProducersTest.retryIsRecognisedThoughAnEarlierReleaseEncodedItDifferently`.
