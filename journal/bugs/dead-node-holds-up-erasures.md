# A dead node holds up the end of every erasure (open)

**Found by** reading the journal.

**How it shows.** The values leave all running nodes, and readers get deletes. The erasure stays unfinished until the node is back or removed, though it may never have had the value.

**Cause.** A silent node may have the value in three places that the catalog does not know of. Its journal may have it from a replica that has since moved away, or from a Kafka intake in any shard. And it may only be cut from the catalog's leader, and still give readers the pages that it relayed.

**Not fixed.** Passing over a node by the present replicas would call a value erased that a reader can still get. A right fix needs a record of every node that has had a replica or an intake of the table since the last cleanup, which must outlast a recovery of the catalog. It also needs a lease on each node's pages, which would stop healthy shards' reads during an outage of the catalog. Neither was built.

**Test.** `ErasedKeysTest.aDeadNodeThatNeverHadTheValueHoldsUpNoErasure`, expected to fail.
