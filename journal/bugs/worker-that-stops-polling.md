# A worker that lives but stops polling keeps its streams (open)

**Found by** a review of the manual's caveats.

**Cause.** The client's loop keeps the session, whatever the program does.

**What failed.** A build let the session lapse after five minutes without a poll, as Kafka's consumer does. A spare then took over. But a worker whose batch took ten minutes applied it behind
its successor's: a key went "paid", "shipped", "paid". Until it polls again, such a worker looks like one that never will, so every limit trades the hang for a wrong answer.
Workers with their own cursors are fenced by their database, but would never finish a batch that outlasts the limit.

**Tests.** `KnownIssuesTest.aWorkerThatStopsPollingLosesItsStreams` is expected to fail. `SlowWorkerTest` failed with that build.
