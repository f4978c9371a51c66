# One refused record made an idempotent kafkajs producer fail for good

**Found by** a tester.

**How it showed.** A producer sent 20 keys at a time to a topic of 512 partitions. After one record that was too large, 45% of its sends failed, and two minutes later nearly all.

**Cause.** When a request fails, kafkajs takes back the numbers of all its partitions, also where the batch was saved. Braid refused the first reuse in each partition, since it
[may hide a retry](kafkajs-keyless-retry.md). That failed the next request, and so put its other partitions out of step, faster than any came back.

**Fix.** A connection notes the partitions that it saved in a request which failed for good elsewhere (`Rewinds`). The client does not retry such a request, so their reuse
hides nothing, and is taken. The tester's producer now has no failure after the large record.

**Cost.** A batch has one more field on its way to the intake. After a lost connection or a retried request, a partition's first reuse is still refused.

**Test.** `WritingTest.oneRefusalDoesNotSpreadToTheOtherPartitionsOfItsRequest`.
