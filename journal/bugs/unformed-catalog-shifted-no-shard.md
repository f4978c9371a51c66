# A catalog without shards met a bug when the clocks went back

**Found by** one of 2,400 simulated runs of rival histories that were forced to have two recoveries, while an excuse of their checker was tried.

**How it showed.** The catalog's leader logged an internal error, `NoSuchElementException`, and refused that one request. It ran on.

**Cause.** The catalog had been recovered from a copy that had no shards yet, as in [the bug of ids](unformed-catalog-asked-no-shard.md). Asked to shift the dates, it took the highest stamp of no shards.

**Fix.** It answers `UNAVAILABLE`, and the shard asks again. **Cost:** none.

**Test.** `ReturnAfterRecoveryTest.aCatalogThatWasRecoveredFromBeforeItHadShardsAcceptsTheirRecovery`, seen to fail without the fix.

**Also found by** seed 65002661 at ef106b95, with the same exception in `DateShifter.redate`. With this fix alone on that commit, the seed tells the same story up to the failure, and then passes.
