# After two recoveries, a left-out catalog was discarded with a setting that only it had

**Found by** a tester.

**How it showed.** The catalog was recovered beside its living majority, from a node with no log of it, and later recovered again. The old majority had
acknowledged a retention of 30 days meanwhile. Its nodes returned and discarded that, and the cluster was healthy with one day.

**Cause.** The recovery that had left a log out was picked by comparing stamps. One without a log has no safe point, so it was passed over, and the next one's lies a day ahead.

**Fix.** The safe point is the lowest of the recoveries that the left-out log has no record of. A second tester found that the first form knew a recovery by its safe point alone,
which two survivors can share. It now compares the survivor too.

**Cost.** None.

**Test.** `LeftOutCatalogTest`, whose cases each failed without their part of the fix. The second case's first form passed without it, since one survivor
was the leader, whose safe point was later. It now recovers on both followers, and asserts that their safe points are equal.
