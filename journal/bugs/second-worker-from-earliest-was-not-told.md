# A group's second worker passed over what size had removed

**Found by** a tester (t4fix1/02). Two librdkafka workers of a new group each `assign()` a partition at `earliest`. Size had removed 10 records of the second's. If the first had committed, the second got offsets 10 to 12 and no error.

**Cause.** Progress in any partition made the group count as resuming, and one that resumes is owed nothing from before its join. OffsetFetch gave the first kept offset, so the client never asked for the earliest.

**Fix.** A group without members has no join that shows who was ever given a partition. It now gets offset 0 there, which has expired.
"No offset" was rejected: a resuming consumer at `latest` would then skip in silence.

**Cost.** The coordinator is not told `auto.offset.reset`. So a librdkafka or kafkajs group that assigns at `latest`, and has no commit in such a partition, gets the error too, until it is moved or the removed changes' retention is over.

**Open.** A member of a subscribing group that first asks after another has committed is still not told. The same rule there would stop every group at `latest` at a rebalance, so it was not built.

**The refusal's advice** was `group seek GROUP --to earliest`. That gives `NOT_FOUND` for a consumer that assigns and has never committed, and rewinds the other partitions of one that has.
It now names the consumer's own seek first, and for a listed group the command for one partition. Both were followed with librdkafka on real nodes. `group seek` still makes no group.

**Tests.** `KafkaStartsTest.secondWorkerThatAssignsIsNotStartedBehindRemovedRecords` fails without the fix. `norIsAMemberThatFirstAsksAfterAnotherHasCommitted` is expected to fail. The tester's script and its control both get the error.

**The cost is a known issue.** A tester (t4fix3/02) saw it on real nodes, at each restart of a librdkafka consumer that had missed nothing. 0.6.0 lets it go on.
`KafkaStartsTest.consumerThatAssignsAtTheLatestRestartsWithoutAnError` is expected to fail. It sends what the fix's own test sends, so both cannot pass unless the coordinator learns more.
