# A commit said FENCED when the worker had ended for another reason

**Found by** the simulation, when a change of timing made a worker hear of a restore before it committed.

**How it showed.** The coordinator had refused the worker with `CURSOR_UNSAFE`. Its next `commit()` failed with `FENCED` and "Poll to carry on", and only the poll gave the real error.

**Cause.** Every commit of a worker that was out of its group was answered as if it were about to join again.

**Fix.** The worker keeps the refusal that ended it, and fails later commits with that. It costs nothing.

**Test.** `RestoredGroupsTest.aWorkerThatHasProcessedLostChangesIsToldAndLeavesTheBackupsCheckpoints`, which failed without it.
