# After two rival recoveries, every replica of a shard was set aside

**Found by** seed 1211 on 8306f7df, which was traced. Seed 51007056 on ff4a6057 has the same story and end, and was not.

**Cause.** One side recovered the catalog from a copy that had no shards yet. An attempt to make a table then asked all of its no shards for their ids, and recorded that. Every era found later passed for one that had not been asked.

**Fix.** Ids are not prepared before the cluster has formed.

**Cost.** None.

**Test.** `ReturnAfterRecoveryTest.aCatalogThatWasRecoveredFromBeforeItHadShardsAcceptsTheirRecovery`.
