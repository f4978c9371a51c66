# A new table had the changes of one that a recovered catalog had lost

Found by a review, and shown on real nodes.

**How it showed.** The catalog was recovered from a founder that had missed the table `payroll`. The next table, to which nobody had
written, had 108 changes of `payroll`.

**Cause.** Ids count up in the catalog, which had gone back. The shards had not, and knew the changes only by the id.

**Fix.** `Ids` notes the epoch of the catalog for which its counts hold. Before the first new table or feed of another epoch, it asks
every shard for the highest table that has had a change there, and goes on above that. Tables' ids have 16 bits and cannot leap far
enough to be sure. Feeds' ids can, and leap by a random length, since shards remember dropped ones.
The simulation then found a second way: a later recovery from a log that had been set aside, whose ids nobody had counted. That is refused.

**Cost.** After a recovery of the catalog, the first new table or feed needs a leader in every shard.

**Test.** `LostTablesTest.aNewTableOrFeedNeverHasTheIdOfOneThatARecoveredCatalogLost`.
