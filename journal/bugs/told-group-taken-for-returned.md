# A lost Kafka group that had only been refused skipped once new groups were accepted

**Found by** a tester, in the fix for lost groups.

**How it showed.** After a restore a consumer got its one refused join, and exited. The group was listed again, so the operator ran `group accept-new`. The consumer then got none of 20 records.

**Cause.** The refusal stored an empty group. That its offsets may be lost was known only to its shard, until the acceptance.

**Fix.** The refusal notes the loss with each topic that the group has or asks for. A partition without a commit starts by that note from then on.

**Cost.** Such a group that never commits keeps starting at the oldest record, and gets the error once that has expired. A seek or a drop ends that.
A tester showed that a really new group which was refused before the acceptance is treated so too. Nothing tells the two apart, so the log and the manual say to drop it.

**Test.** `LostGroupsTest.aKafkaGroupThatHasOnlyBeenToldSkipsNothingOnceNewOnesAreAccepted`.
