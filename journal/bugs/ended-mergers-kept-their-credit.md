# After some short reads, a node's later readers were slow until it restarted

**Found by** a tester, in the fix for [slow readers of many feeds](slow-readers-of-many-feeds.md).

**How it showed.** After 100 short reads on each node, with 1 ms on each link, a live reader's longest wait rose from 81 ms to 22 s.

**Cause.** A merger that ended never gave back its claim on the node's memory, so all later ones had little credit.

**Fix.** It does so whenever it drops its subscriptions.

**Cost.** None.

**Test.** `SlowReadersTest.readsThatHaveEndedTakeNoCreditFromLaterOnes`. The first form of that class's burst test is also back, as `andSoDoesItsSlowReadersCatchingUp`, which is expected to fail.
