# `tail --json` piped into `put` stopped at some Kafka records, and dropped timestamps

**Found by** a review of the manual.

**How it showed.** The copy ended at a record with no key, an empty one or one over 16 KiB. The records before it arrived without their
producers' timestamps, and nothing said so.

**Cause.** The parser of changes ignored `timestamp` and `partition`, and held every key to the library's limits.

**Fix.** A line with a `timestamp` is encoded as the Kafka record that it was, under Kafka's limits. Without a key it goes to its `partition`.

**Cost.** A program that sends a whole number as `timestamp` now has it saved. A header's null value is still printed, and so copied, as an empty one.

**Test.** `PutAndTailTest.kafkaRecordsAreCopiedWithTheirTimestampsWhateverTheirKeys`.
