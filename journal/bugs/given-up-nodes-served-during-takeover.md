# Nodes that a recovery had given up served while it was unfinished

**Found by** a tester.

**How it showed.** The survivor crashed in the midst of its takeover, and the missing nodes returned and acknowledged writes. When it returned, 53 of 100 left the table. In another run a Kafka consumer skipped 20 records.

**Cause.** A survivor serves before its era is on record, and only that record set other replicas aside.

**Fix.** The record of the takeover sets aside the logs that it does without. If the survivor stays down, a second recovery takes them, with the first one's safe point.

A second tester found that this first stopped a shard for good if the old majority had elected a leader before it heard of the record. A survivor whose log has gone on in the old era now calls the takeover off.

**Cost.** Such a shard waits for the survivor or for a second command.

**Test.** `UnfinishedTakeoverTest` and `ReturnAfterRecoveryTest`, whose cases failed without the fix.
