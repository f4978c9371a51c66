# A Kafka group skipped a new topic's first records, if a new member was given it first

**Found by** an independent test of Kafka's clients.

**How it showed.** A default librdkafka group subscribed by a pattern. A topic was made and got 100 records, and a second member joined before the first had found it.
The group got none of them, and no error.

**Cause.** "Came after the group" was measured from the join of whichever member was first given the topic.

**Fix.** A partition also starts at its first record if that came after the earliest join that the group knows of, in any topic, and has not expired. That covers a member that
comes back under a new id too. Letting new members inherit the eldest's join lost: a rolling deployment that adds an old topic would then read all that is kept of it.

**Cost.** A group with `latest` that adds a topic younger than itself and than the retention reads that from its beginning.

**Test.** `KafkaStartsTest.newTopicIsReadWholeThoughItsFirstMemberIsNewerStill`.

**Left.** A group that has never been given any topic forgets a member's join when that leaves.
