# After any past restore, one dead shard stopped Kafka reads of healthy partitions

**Found by** an independent test of the fixes. It was a regression.

**How it showed.** A consumer without a group, at offset 0, got nothing in 45 s.

**Cause.** Before a fetch crosses a gap, `StoppedReaders` lists the stopped groups, which took every shard's leader.

**Fix.** For that list, a surviving replica stands in for a silent leader. A stopped group whose consumers cannot be read holds up only its own topics.

**Cost.** A survivor may not know of a group from the last moments before the outage.

**Tests.** `KafkaLossesTest.gapIsCrossedWhileAnotherShardHasNoMajorityUnlessThatHasAStoppedGroupOfTheTopic`. The script passed three times, and its control once.

**Left.** With no sound replica of some shard, nothing rules out a stopped group, so such a fetch still waits.
