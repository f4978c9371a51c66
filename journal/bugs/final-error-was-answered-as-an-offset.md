# A final error in OffsetFetch was answered as offset 0, or as no offset

**Found by** an independent test of Kafka's clients.

**How it showed.** While other consumers opened 17,000 partitions through the same node, groups that had to resume at (50, 0) were told (0, none). They read one partition again, and skipped in the other.

**Cause.** `Commits.answer` took every final refusal but `FORBIDDEN` for a dropped topic. Here the frontend's link had been closed with `TOO_LARGE`. The check of a guarded member's start passed on such a refusal too.

**Fix.** Only a name that is no topic is answered so. For any other refusal the client is told to ask again, or that it lacks the right.

**Cost.** None.

**Test.** `KafkaStartsTest.finalErrorIsNotTakenForADroppedTopic`.
