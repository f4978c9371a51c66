# The groups of a feed that the catalog had lost were deleted, and then skipped

**Found by** an independent test of the operator's tools.

**How it showed.** A recovery of the catalog lost a feed. Once it was made again, its groups on sound shards began anew at `latest`, with no error.

**Cause.** `OrphanSweeper` took every feed that the catalog lacks for a dropped one.

**Fix.** The catalog records the ids that it leaps over at a recovery (`SkippedFeedIds`). Groups of such a feed, or of a table, stay, and refuse
a namesake with `CONFLICT` until they are dropped. Judging by the hashed names of dropped feeds lost, since a name can be dropped and then lost.

**Test.** `LostFactsTest.theGroupOfALostFeedStaysToRefuseItsWorkersButThatOfADroppedOneGoes`. **Cost:** one small record for each recovery of the catalog.

A tester of this fix found that a restore of only the catalog's nodes still swept them, since nothing was recorded until the next new id. Any id above
the last that was handed out now counts as lost, so `Ids.Last` has become `LastIds` beside the catalog, with the same bytes. Test: `UnevenBackupTest`.
