# A shard without a majority stopped Kafka consumers in their healthy partitions, and one for good

**Found by** a tester.

**How it showed.** One of a topic's two partitions had no majority. `commitSync` never returned, and a new group got no record of the other partition.
A librdkafka consumer that started meanwhile read nothing even after the outage.

**Cause.** A commit asked each partition's shards for its end, and a group's start asked them for its history. One failure, after 8 s, failed the whole
request with `NOT_COORDINATOR`, on which librdkafka does not ask for its offsets again.

**Fix.** A frontend notices within 3 s that a partition is out of service (`Outages`), and then does without its leaders. A commit is stored with its time, and
checked when the group resumes from it. A new group's start goes by what the surviving replicas hold. Seeks fail at once, so that fetches do not wait behind them.
A client other than Java's that must ask again gets `UNSTABLE_OFFSET_COMMIT`.

**Cost.** A consumer waits up to about 7 s once. An offset beyond the end is not refused during an outage: the group later starts at the end of that moment.
An offset has one more field.

**Left.** A group with progress, but with no commit in a stalled partition that has older records, waits in all of that consumer's partitions. It needs
the oldest offset, which the leaders decide, and clients take no answer for only some partitions.

**Test.** `KafkaStartsTest`: `commitIsStoredThoughOnePartitionHasNoMajority`, `newGroupStartsThoughOnePartitionHasNoMajority` and `groupThatMustWaitForAPartitionIsToldToAskAgain`.
