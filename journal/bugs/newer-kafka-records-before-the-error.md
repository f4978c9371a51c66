# After a loss, a Kafka consumer got newer records before its error

**Found by** a reading of what [the rule for stops](../stopping-every-kind-of-group.md) left.

**How it showed.** In the simulation, a consumer that assigns crossed the gap before its first commit, though its group was stopped. And one that no group knew got newer records of one partition before the error of another.

**Cause.** Only commits made such a consumer known, and each partition was judged alone.

**Fix.** A request for offsets makes it known too, if its group has had such consumers. And a connection crosses a gap only once its other offsets have been judged, and their errors sent (`GapGate`).

**Cost.** One write for each new such consumer. A connection that begins before a gap waits up to 5 s, once, if another of its partitions is silent.

**Tests.** `KafkaLossesTest`: `consumerThatAssignsAndHasNotCommittedYetGetsNoNewerRecordUntilItsGroupIsResumed` and `errorOfOnePartitionComesBeforeTheNewerRecordsOfAnother`.

**Left.** A consumer whose own offsets are all sound, and whose host and id the loss took from its group's record, reads on until its next heartbeat or commit. Its fetches are those of a consumer without a group. Partitions that lost nothing have no gap, and are not held.

That is an argument, and nothing was built for it. To hold every unknown client's fetches across a gap, for some heartbeats, would narrow it, but cannot cover a consumer that assigns and has not yet committed. `KafkaLossesTest.norDoesOneOfWhichTheBackupKnowsNothing` is expected to fail.
