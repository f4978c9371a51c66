# A lost Kafka group that had only been refused skipped once new groups were accepted

**Found by** a tester, in the fix for lost groups. **Its cost is open.**

**How it showed.** After a restore a consumer got its one refused join, and exited. The group was listed again, so the operator ran `group accept-new`. The consumer then got none of 20 records.

**Cause.** The refusal stored an empty group. That its offsets may be lost was known only to its shard, until the acceptance.

**Fix.** The refusal notes the loss with each topic that the group has or asks for. A partition without a commit starts by that note from then on.

**Cost.** Such a group that never commits keeps starting at the oldest record, and gets the error once that has expired. A seek or a drop ends that.
A tester showed that a really new group which was refused before the acceptance is treated so too. So it gets older records than it asked for, or that error.

**Why that stays.** Take a lost group whose consumer returns and is refused, and a new group that is refused. Then the operator accepts new groups. Both send the same bytes, the same are stored, and the command
is the same. The first must start at its oldest record, and the second where it asks. Only the operator knows which it is, and says so by `group drop`. The log, the manual and the command's answer ask for that.

| Option | Why not |
| --- | --- |
| Let the acceptance clear the note of every group that has never had a member | That is the first bug again: a silent skip, where today there are too many records or an error. |
| Do so, and hide such groups from `group list` | The same, for an operator who has seen the consumer come back. |
| Keep all groups' names in the catalog | A restore, or a recovery of all shards, takes the names back too. It would help only after a recovery that spared the catalog, and no group could be made without the catalog's leader. |
| Have the coordinator ask for the consumer's `auto.offset.reset` | No request carries it, and a lost group has one too. |

**Tests.** `LostGroupsTest.aKafkaGroupThatHasOnlyBeenToldSkipsNothingOnceNewOnesAreAccepted` and `aNewKafkaGroupThatHasBeenToldCountsAsNewOnceItIsDropped`. What is left is in `KnownIssuesTest`.
