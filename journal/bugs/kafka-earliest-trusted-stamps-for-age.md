# Kafka's `earliest` passed young records that had low stamps

**Found by** seed 9005636 of release 0.6.0, and three independent tests on real nodes.

**How it showed.** A consumer at `earliest` silently lacked up to half of the records that were seconds old. It took a slow clock with an outage of the catalog or with a lowered retention,
or a swing of the clocks while some shards were down.

**Cause.** One shard's old files were taken to show that all lower stamps of other shards were old too. Only a periodic round kept stamps in step. It needed the catalog, left out silent shards,
and came once in a hundredth of the retention of its time.

**Fix.** All shards [close the end of each file](../closed-ends.md), and its age holds only for those that did, from when they did. That entry has the costs.

**Tests.** `UnevenTrimsTest`: `aKafkaConsumerIsRefusedIfAShardThatWasOutOfReachHasSavedBelowThem` and `aShorterRetentionHidesNothingThatASlowLeaderHasJustSaved`.
Random runs check every start at `earliest` against the true ages of the writes.
