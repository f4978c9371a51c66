# After a recovery of the catalog, a table that "keeps changes" kept its values for ever

**Found by** an independent test. No reader could get them, and nothing named them.

**Cause.** A shard rightly goes on keeping values that nobody has given up, but the catalog never heard of that again.

**Fix.** The shard tells the catalog, which then shows the table as keeping its latest values and serves its snapshots. A pinned table drops no delete while the catalog's past is in doubt.

**Cost.** None.

**Tests.** `SnapshotLivesTest.aCatalogThatHasLostTheRequestLearnsAgainThatValuesAreKept`.
