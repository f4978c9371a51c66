# After the way back to an ended history, a Kafka consumer skipped kept records and kept lost ones

**Found by** a tester.

**How it showed.** Some shards were recovered without their nodes, and a consumer read on. Those nodes took writes alone,
and the operator went back to their history with a second recovery. The consumer resumed with no error. It never got
the records that came back, kept some that were gone, and got others twice.

**Cause.** The second recovery's safe point was the last commit of the kept log. But that log was of an era that had ended,
and shared nothing with what readers had seen after the first recovery's safe point.

**Fix.** If the kept log's era has ended, the safe point is no later than that of any earlier recovery or restore of the shard.
Offsets, cursors without an epoch and groups all take it from the same record.

**Cost.** The catalog does not say which recovery ended an era, so the lowest safe point counts. In a shard with still older
recoveries, a reader may get an error that it did not need. No format or message changes.

**Test.** `TwoHistoriesTest.theWayBackForSomeShardsKeepsTheOthers`.
