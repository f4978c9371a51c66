# A new Kafka group at `latest` got old records

**Found by** independent tests (kafka/04, reports/88).

**How it showed.** One partition's records had all expired. At its second request for offsets, the group was sent to the oldest of 3,000 in the others.

**Cause.** Its start in the empty partition was stored as an offset, and any above 0 counted as progress.

**Fix.** A stored start is marked as one.

**Cost.** A field in each offset.

**Tests.** `KafkaStartsTest.startThatIsStoredInAnEmptiedPartitionIsNoProgress`. kafka/04 passed three times, and its control once.

**Left.** reports/88 has no fix. A group that first met an empty topic and never commits starts there again, and fails once that has expired. Apache Kafka starts it at the end.
Take a dashboard that reads ten records and leaves, and a biller that fetches the same ten, fails on the first and leaves. Both use `latest`, and send the same bytes, since no request says whether a consumer ever commits.
The biller is promised those records, so the dashboard gets them too. `aGroupThatNeverCommitsStartsWhereItAsksThoughItFirstMetAnEmptyTopic` is expected to fail.
