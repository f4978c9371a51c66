# A Kafka group's notice of a loss was used up, or never given

**Found by** independent tests of restores, and a reading of the code.

**How it showed.** A group had processed records that a restore gave up, and went on with no error. It did so if a consumer was closed just after its join, if it used `assign()`, or if any tool had committed under its name.

**Cause.** The notice was one refused join. A hang-up, a second join or a commit was taken to show that the program had seen it, and OffsetFetch did not look at it.

**Fix.** `StopRule` judges Kafka groups too. Joins, commits and requests for offsets are refused until an operator resumes or moves the group. `KafkaLosses` and `LossNotices` are gone. See [the decision](../stopping-every-kind-of-group.md).

**Cost.** After a loss, every Kafka group of a concerned topic needs `braid group resume`. So does one that an earlier release had yet to tell. An OffsetFetch takes one more round trip.

**Test.** `KafkaLossesTest`, `LostGroupsTest` and Kafka's `RecoveryTest`. In random runs, `KafkaGroupLog` lets no group commit past a lost change before it is resumed.

**Left.** A loss under release 0.5.0 or earlier stops no group of any kind, so a Kafka group that has not joined since is not told of it.
