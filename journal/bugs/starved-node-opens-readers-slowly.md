# A reader of many quiet streams took 6 s to start behind another

**Found by** CI, in which `ReaderLimitsTest` timed out twice.

**How it showed.** The test opens 33 readers of 250 empty streams. On a starved machine each took 5.0 or 6.25 s, from about the 22nd on.

**Cause.** Neither the CPU nor the number of subscriptions: a pause of a second between readers gave the same waits on an idle node, from the third on. Once the first reader's flows have moved on, a later one from the
earliest change trails them, and needs one of 48 places for each stream. A merger with no changes reports its progress only once a second, so each flow kept its place for a turn and a sweep: 1.25 s.

**Fix.** A flow that starts behind another asks its source for progress up to there. If it gets there with at most one page of changes, it joins the other at once. Waiting for the next sweep would leave 1.1 s.
Joining all flows that early made sixty teams read 2.5 times as much history, which `CostsTest` caught. Why was not traced.

**Cost.** A sparse reader that catches up behind another gets more empty batches.

**Test.** `QuietStreamsTest`: 6.1 s without the fix, and under 0.5 s with it. `ReaderLimitsTest` reads from the earliest change again.
