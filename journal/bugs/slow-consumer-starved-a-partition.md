# A Kafka consumer that polled seldom got nothing of some partitions for minutes

**Found by** a tester. A Java consumer worked for 6.5 s after each poll. Most polls had one partition of four, and one partition gave
nothing for 91 s.

**Cause.** After 5 s without a fetch a node closes a partition's subscription. The next fetch opened all of them again, and was answered as
soon as the first had a record. The others were closed unread before the next fetch, and the same race began again.

**Fix.** If a consumer has had no answer for a partition lately, and the partition is known to have records for it, the answer waits for them.

**Cost.** A connection's first answer, and the first after a rest of 5 s, can be up to 1.1 s later if a partition is slow to open.

**Test.** `KafkaFetchesTest.consumerThatPollsSeldomGetsRecordsOfEveryPartitionEachTime`.
