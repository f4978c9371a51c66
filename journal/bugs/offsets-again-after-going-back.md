# Kafka offsets named new records after going back a release

**Found by** an independent test of upgrades. A topic was made after an upgrade, lost by a restore with 0.5.0, and made again after a second upgrade. Both began at one offset, and a consumer skipped 30 records.

**Cause.** All restores and recoveries of earlier releases together added one constant to a new feed's beginning.

**Fix.** Each now adds an amount that follows from its record's checksum. Existing feeds have their beginnings stored.

**Cost.** None.

**Test.** `OffsetBasesTest.eachRestoreByAnEarlierReleaseMovesTheBeginningOfNewFeeds`.
