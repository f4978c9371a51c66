# A second recovery counted like a lost one, so its clients were not told

**Found by** a review of what a recovered catalog can lose. A cluster was recovered from one node, lost that too, and was recovered from a node that had missed all this. A Kafka offset of
the first history then named a record of the second, an HTTP writer went on unaware, and an HTTP worker got only `FENCED`.

**Cause.** These clients carry the number of recoveries, and both histories had equally many.

**Fix.** Every shard now notes the whole list of recoveries, so one that survives gives the catalog its count back. For when none does:

- Once the catalog has been recovered, a shard's recovery adds a random shift to Kafka offsets, as a restore does.
- A shard refuses an HTTP writer that began before the first entry of its present era (`EraStart`).
- An HTTP worker's id has 12 bits of the checksum of the last recovery that it counted.

**Cost.** Offsets after such a recovery are no longer 10<sup>15</sup> plus the position. A checkpoint has one field more, and two messages have. A worker's id has 35 random bits.

**Left.** A writer is missed if the lost history's clock was ahead by more than the time between the two (`KnownIssuesTest.anHttpWriterIsToldOfALostHistoryWhoseClockWasAhead`).
The checksum in its id and in every batch would close that; it was not tried. One worker in 4,096 is missed too. An idempotent Kafka producer's id has only the count;
what it is told in this case was not tested.

**Tests.** `RepeatedCountsTest`, and `LostFactsTest.aShardGivesBackTheLostRecordsOfOthersWhichItsClientsHaveCounted`.
