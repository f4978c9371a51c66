# A worker lost its streams while its cursors were checked for a loss

**Found by** the simulation, in seed 51019639 of 0.6.0.

**How it showed.** Disks were rolled back without a word. A running worker had processed lost changes. Its successor got a newer change of the same partition half a second before that worker got its error.

**Cause.** The check of the worker's cursors waited for the catalog and the shards for four seconds. A request counted as heard only after its check, so the session of two seconds ended.

**Fix.** A member's session stands still during its check, and starts anew when that ends, whatever the outcome.

**Cost.** A worker that dies during the check keeps its streams until a session after its end.

**Test.** `AbandonedWorkTest.aWorkerKeepsItsStreamsUntilItsCursorsAreCheckedAfterARollback`.
