# A second recovery counted like a lost one, so its clients were not told

**Found by** a review of what a recovered catalog can lose. A cluster was recovered from one node, lost that too, and was recovered from a node that had missed all this. A Kafka offset of
the first history then named a record of the second, an HTTP writer went on unaware, and an HTTP worker got only `FENCED`.

**Cause.** These clients carry the number of recoveries, and both histories had equally many.

**Fix.** Every shard now notes the whole list of recoveries, so one that survives gives the catalog its count back. For when none does:

- Once the catalog has been recovered, a shard's recovery adds a random shift to Kafka offsets, as a restore does.
- An HTTP writer's id has the checksum of the last recovery that it counted. If that is not the cluster's last, the frontend asks where it stands in the catalog's list, and refuses
  the writer if it is not there. For the ids of 0.4.0, a shard refuses a writer that began before the first entry of its present era (`EraStart`). That alone missed one whose history's clock was ahead.
- An HTTP worker's id has the same checksum, and the end of its group's log when it joined. Twelve bits of the checksum had missed one worker in 4,096.

**Cost.** Offsets after such a recovery are no longer 10<sup>15</sup> plus the position. A checkpoint has one field more, and two messages have. A worker's id has 54 characters
instead of 16, and a writer's has 72 instead of 52. A writer from before another shard's recovery takes one more request to its own node for each write.

**Kafka producers.** An idempotent one's id has only the count. In a partition that it has written to, its sequence number shows the loss: it is refused as out of order for 10 s, and then told.
Its first batch in another partition is not checked against the lost history. That [is open](producer-not-told-in-a-new-partition.md).

**Tests.** `RepeatedCountsTest`, and `LostFactsTest.aShardGivesBackTheLostRecordsOfOthersWhichItsClientsHaveCounted`.
