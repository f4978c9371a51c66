# A write-only token joined its owner's live Kafka group

Found by a tester. It held half of the partitions, and the real consumer got 54 of 100 records. The owner's token for another table was told the offset 0 where it was 29.

**Cause.** A group that was in memory was given to any token of its owner, and written with the first one's rights. And every final refusal of a topic's offsets was taken
for a dropped topic.

**Fix.** A token uses a group in memory only once the cluster has let it read one. A forbidden topic's offsets get `TOPIC_AUTHORIZATION_FAILED`.

**Cost.** One more round trip for a token's first request about a group.

**Test.** `KafkaSecurityTest.aGroupWithMembersGivesItsOwnersOtherTokensNoMoreThanTheirRights`.
