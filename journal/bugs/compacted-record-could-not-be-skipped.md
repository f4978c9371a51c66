# A compacted record could not be skipped

**Found by** an independent test. `braid group skip` said that the offset had passed retention, though consumers still got it.

**Cause.** The record was looked for only in the history.

**Fix.** It is also read from the values. A group that stands in the gap before it counts as standing at it.

**Cost.** None.

**Tests.** `CompactedGroupsTest.aCompactedRecordCanBeSkippedAlsoFromTheGapBeforeIt`.
