# A copy undid a commit that waited for a synchronous standby

**Found by** an independent test.

**How it showed.** An update began and committed between a marker's getting its number and its commit, while the standby stood still. The backfill then wrote the older row over it, for good.

**Cause.** Asking for a barrier cleared the set of sent transactions, and the barrier was the marker's own number. That update was above the barrier and in no set.

**Fix.** A sent transaction is forgotten only once a snapshot has seen it, or the barrier has risen to it.

**Cost.** A copy begins one round later.

**Test.** `VisibilityTest`.
