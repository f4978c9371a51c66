# A static Kafka member was fenced by its own dead process

**Found by** an independent test (alarms/01).

**How it showed.** It restarted into a rebalance, its coordinator died, and the next one answered `FENCED_INSTANCE_ID`, which is fatal in librdkafka.

**Cause.** Its new id was not stored yet, and the stored id fenced any other.

**Fix.** A static member's id carries the stamp of its join. A newer id than the stored one is merely unknown, so its consumer joins again. That also holds after a restore, which storing the id sooner would not.

**Cost.** None.

**Tests.** `KafkaMembersTest.aRestartedStaticMemberFencesItsOldSelfAndNotTheOtherWayRound`. alarms/01 passed three times, and its control once.
