# A skip never freed a worker that was past its `pollTimeout`

**Found by** an independent test on real processes.

**How it showed.** The timeout handed the bad change to each worker in turn, and all stayed stuck after `group skip`.

**Cause.** Skips came only with the answers to heartbeats, which such a worker no longer sends. They also left those answers once the checkpoint had passed them.

**Fix.** Such a worker reads the group's status every 2.5 s, which renews nothing. Passed skips are sent until a seek forgets them.

**Cost.** Up to 100 cursors in each answer to a heartbeat of a group that has skipped so many.

**Test.** `SlowWorkerTest.aSkipFreesAWorkerThatIsPastItsPollTimeoutThoughAnotherHasPassedTheChange`.
