# A worker's page until now held its changes for 25 s

**Found by** an independent test of groups.

**How it showed.** One of the worker's streams waited for a slow giver, and the changes of its others came only when `wait` ran out.

**Cause.** Such a page ended only when every stream was read to its end.

**Fix.** A page with changes also ends when each stream is at its end or waits at a hand-off. It costs nothing.

**Test.** `StarvedStreamsTest.aPageUntilNowDoesNotHoldItsChangesForAStreamThatWaitsAtAHandOff`.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
