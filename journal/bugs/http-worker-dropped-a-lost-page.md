# A group went on though its HTTP worker had been given a lost page

**Found by** an independent test of forced recoveries.

**How it showed.** A worker got a page and left without a commit, or asked for the next. A recovery gave up changes of that page. The group got newer ones, and no error.

**Cause.** Only a worker with a cursor can say that it leaves work behind, and an HTTP worker has none.

**Fix.** The first page marks the group as one whose readers cannot show how far they have come, so any loss in its feed stops it. That mark no longer clears a loss of which a member has not been heard. See [the decision](../stopping-every-kind-of-group.md).

**Cost.** Groups with HTTP workers stop after such a loss also if they had committed everything.

**Test.** `AbandonedWorkTest.aGroupStopsWhoseHttpWorkerLeftOrWouldAskAgainWithALostPageInHand`.
