# Commits from another thread defeated `pollTimeout`

**Found by** an independent test on real processes.

**How it showed.** A hung worker whose timer committed every second kept its streams for good.

**Cause.** Each commit counted as a sign of life, and a fenced one made the worker rejoin without a poll.

**Fix.** Past the timeout a commit is sent only if it has new progress, of which there is only so much without a poll. Others are answered by the client. A fenced worker rejoins at its next poll. Failing every late commit was rejected: a slow worker that commits before it polls again would repeat its batch.

**Cost.** None.

**Test.** `SlowWorkerTest.commitsOfAnotherThreadNeitherKeepTheStreamsOfAWorkerThatHasStoppedPollingNorWinThemBack`.
