# A Kafka record from before 1970 ended every node that served it

**Found by.** A tester.

**How it showed.** librdkafka produced a record dated 1965, which was acknowledged. Each node that a consumer then asked for it
stopped, until the cluster had no majority.

**Cause.** The encoder made the first record's timestamp the base of its batch, and Kafka's library throws for a negative base.

**Fix.** The base is at least 0. A record's difference from it has a sign, so the record keeps its time. That also mends records that
are stored already.

**Cost.** None.

**Test.** `ProducedRecordsTest.recordKeepsATimestampFromBefore1970`.
