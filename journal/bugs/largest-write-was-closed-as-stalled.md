# A large HTTP write was hung up on as stalled

**Found by** one failure of HTTP's `FuzzTest`, in a helper's run: the body of 16 MiB of line ends got no answer.

**Cause.** While a write was parsed, its body counted twice: in the work that was reserved for it, and as what its connection holds. On a small heap the two exceeded the budget.
As soon as any other thread took a little memory, the largest holder was closed, and that was the writer. The test met it only on a crowded heap. With 100,000 lines of 160 bytes and other requests beside them it showed at once.

**Fix.** The connection gives up the body when the write is admitted, as it did for a write that had waited.

**Cost.** None.

**Test.** `FuzzTest.theLargestWriteIsNotTakenForStalledWhileOthersAreServed` failed without the fix.
