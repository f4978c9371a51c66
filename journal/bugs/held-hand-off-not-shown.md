# A hand-off that held an HTTP worker was shown nowhere

Found by a tester. One of two HTTP workers stopped polling, and partitions moved from its stream to the other's. That stream lagged with `"waiting": null`,
and the doctor named no hand-off, so the healthy worker looked like the culprit.

**Cause.** The coordinator knew of a wait only from a worker's report, and readers over HTTP send none.

**Fix.** A stream whose checkpoint is at a hand-off counts as waiting until its givers have arrived. That also covers groups without workers.

**Cost.** None.

**Test.** `WorkersTest.theGroupShowsTheHandOffThatHoldsAWorker`.
