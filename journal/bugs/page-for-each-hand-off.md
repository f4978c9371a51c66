# After a resize of a wide feed, an HTTP worker waited for seconds

Found by a tester. After a resize from 400 streams to 600, changes waited 10 s for the manual's HTTP worker, and 0.08 s for a Java one.

**Cause.** A page ended at the first hand-off of any stream. So a resize cost a page for each stream, and each page opened all streams anew and asked the
group once for each that waited.

**Fix.** A worker's page gathers arrivals as it gathers changes, for at most 0.2 s. Its streams share one question for the checkpoints.

**Cost.** A page that meets a hand-off ends 25 ms later.

**Test.** `WideResizeTest`.
