# A kept-alive connection's idle time counted as a stall

**Found by** a review, of [a test that had failed now and then](../fairness.md#one-rule-for-what-is-held) with a closed connection.

**How it showed.** Only in a test of the memory budget. When a large body exceeded the budget, its own healthy connection was closed, and not one that had stalled.

**Cause.** A share counts as waiting since it was last nearly empty, which meant 4 KiB. An idle HTTP connection holds room for two of its largest heads.
So the earlier fix did not hold for a head of over 2 KiB.

**Fix.** A share that grows by sixteen times its size at once was nearly empty too. A trickle of bytes cannot do that.

**Cost.** None.

**Test.** `MemoryBudgetTest.theTimeThatAConnectionWasIdleDoesNotCountForItsNextBody`. Its small case is the earlier fix, which had no test. The first
failure's test and log were not kept, so that this was its cause stays likely and unproven.
