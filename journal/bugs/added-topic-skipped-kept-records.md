# A Kafka consumer that added a topic skipped its kept records if one had expired

**Found by** a tester.

**How it showed.** A consumer set to `latest` added a topic that was made after its first join. It got all of the topic's records, unless one had expired. Then it got none of the five that were kept.

**Cause.** To [spare it an error](added-topic-refused.md), the topic was then dated by the join that added it. That also made the kept records older than the group.

**Fix.** The later join only decides whether there is an error. The partition starts at its oldest record.

**Cost.** A consumer that has run for longer than the retention gets all the kept records of any topic that it adds, even with `auto.offset.reset=latest`. Nothing shows whether the topic once had older ones.

**Under a limit of size.** Where `retention.size` has cut kept records off, no offset leads to them all, and the simulation shows that the group is given none. That is the manual's rule, and no bug:
`latest` starts at the end, as it does on Kafka, and `earliest` gets the error.

**Test.** `KafkaStartsTest.memberThatIsOlderThanTheRetentionCanAddATopic` and `memberThatHasWaitedForLongerThanTheRetentionGetsItsTopic`, which expected no offset before.
