# After two rival recoveries, every replica of a shard was set aside

**Found by** seed 1211 on 8306f7df, which was traced. Seed 51007056 on ff4a6057 has the same cause. Replayed with two lines of tracing, node 3 prepares ids with no shards, and `Ids.mayClash` later overrules the
recovered eras of shards 0 and 1. With this fix alone on that commit, the seed passes. The test below tells the same story.

**Cause.** One side recovered the catalog from a copy that had no shards yet. An attempt to make a table then asked all of its no shards for their ids, and recorded that. Every era found later passed for one that had not been asked.

**Fix.** Ids are not prepared before the cluster has formed.

**Cost.** None.

**Test.** `ReturnAfterRecoveryTest.aCatalogThatWasRecoveredFromBeforeItHadShardsAcceptsTheirRecovery`.
