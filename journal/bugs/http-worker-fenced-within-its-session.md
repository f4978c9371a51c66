# An HTTP worker was fenced within its session

**Found by** a tester (`groups/05`).

**How it showed.** Half of ten workers that took 9 s of 10 after a page that had waited got `FENCED`.

**Cause.** Silence was counted from the start of the last parked request, up to 2.75 s before the page.

**Fix.** Such a page goes with a heartbeat.

**Cost.** One message for a page that took over 0.25 s, and no write.

**Test.** `WorkersInTouchTest.anHttpWorkerHasItsWholeSessionAfterAPageThatWaited`.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
