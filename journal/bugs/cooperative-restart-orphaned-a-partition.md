# A static member that restarted within a cooperative rebalance left a partition unread

**Found by** a tester (t4clients/03): Java's members read 218 of 300 records. 0.6.0 and Apache Kafka do the same.

**Cause.** The member that gives a partition up starts the second round, in which another gets it. Its successor took its place without a rebalance.

**Fix.** A restart starts a rebalance if the old process last joined with a partition that it was not given again. Both are in the group's record, so that holds under the next coordinator too.

**Cost.** None: the rebalance was due.

**Test.** `KafkaMembersTest.aStaticMemberThatRestartsStartsARebalanceOnlyIfItWasGivingUpAPartition`. In the tester's script all 300 were read (one run).
