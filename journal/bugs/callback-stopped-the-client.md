# One reader's failure in onReady stopped the whole client

**Found by.** A tester.

**How it showed.** A feed was dropped, `poll()` threw in its reader's callback as documented, and the client stopped with `INTERNAL`,
failing 12 accepted writes.

**Cause.** The callback ran unguarded on the loop, which takes any exception for a bug of its own.

**Fix.** An exception from the callback closes that reader or worker alone. A worker leaves without marking the batch in hand as done.
The callback runs once more, so that a poll tells it.

**Cost.** None.

**Test.** `EndingTest`: `aFailureThatACallbackLetsOutEndsOnlyItsReader`, `aWorkerWhoseCallbackThrowsLeavesItsBatchToAnother`.
