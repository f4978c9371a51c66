# A Kafka consumer that restarted in an outage got newer records before its error

**Found by** an independent record of clients' requests.

**How it showed.** A consumer processed a record that was later lost, and restarted at its committed offset. After the recovery it got a newer record, and its error some seconds later.

**Cause.** Its offset was sound, and a member hears from its coordinator only at a heartbeat.

**Fix.** A fetch from before a gap waits if its host and `client.id` are those of a consumer of a stopped group of that topic (`StoppedReaders`). Those are its last members, and whoever has committed from outside. See [the decision](../stopping-every-kind-of-group.md).

**Cost.** Another consumer with the same host, `client.id` and topic waits too. Before it first serves an offset from before a gap, a frontend must list the groups, which needs every shard.

**Test.** `KafkaLossesTest.memberThatJoinedInTheOutageGetsNoNewerRecordUntilItIsResumed`.

**Left.** Until its next heartbeat or commit, a consumer still gets newer records of partitions that have no gap. So it does in any partition if the loss took the record of its join too, or if it assigns and has never committed.
