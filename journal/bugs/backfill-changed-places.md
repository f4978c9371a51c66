# After a backfill, results by event time were wrong

Found by a tester, with Kafka Streams and its changelogs off. Windows counted 11,837 of 100,000 records, and Kafka gave all. **Open.**

**Cause.** A producer's batch for one partition spans the whole backlog. Braid spreads it by its own hash, so a partition reads as several passes over that span.

**Why it stays.** Batches for different partitions can come in different requests, minutes apart. Ordering them by timestamp would mean holding each until all
others have come, and nothing says when that is. Keeping batches whole needs the producer's hash, and clients differ in theirs, so one key would get two
partitions. That is the order which Braid promises. The manual promises none between keys, and Streams' stateful operations are refused at their start.

**Test.** `streams-drops-backfilled-records`, which is expected to fail.

**Since 0.6.0.** [Pinned tables](../pinned-tables.md) says what changed. What remains is a limit in the manual, and no known issue.

**Listed again (JN8, DC4).** `KafkaLimitsTest.aBackfillKeepsTheOrderOfItsTimestamps` shows it, and is expected to fail. Wednesday's record is acknowledged, and may be read, before Tuesday's is sent to another partition.
Both keys hash to one stream. Braid can then only put Tuesday behind Wednesday or refuse it, and any two sound producers whose clocks differ send the same.
