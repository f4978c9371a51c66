# A late refusal of one Kafka offset was given to another

**Found by** a reading of `Claims`.

**How it showed.** In the simulation, a consumer sought beyond the end and then to 0, and got the final error for 0.

**Cause.** A connection kept the answer to its last claim without the offset.

**Fix.** It keeps both, and asks anew for another offset.

**Cost.** None.

**Tests.** `KafkaFetchesTest.lateRefusalOfOneOffsetIsNotGivenToAnother`.
