# An HTTP worker's pages hid one stream's final error

**Found by.** A tester.

**How it showed.** One stream had expired, or its checkpoint was lost, while the others got writes. Five of eight workers got over 240 pages in 30 s and no error.

**Cause.** A page with changes left a refusal to the next request, or ended before it came. A worker's streams race anew in each request, so a sound one won each time.
The library's workers keep their subscriptions, and one's refusal ends them all.

**Fix.** A final refusal fails a page of several streams. A page with changes is sent only once each stream has answered, or 1 s after they were opened.

**Cost.** A full page waits for its slowest stream to open. While a stream is down, [the first pages](down-shard-starved-a-worker.md) take 1 s.

**Left.** A refusal that takes over 1 s comes only with a later page, if it is quicker then. `KnownIssuesTest` shows it.

**Test.** `WorkersErrorsTest.anotherStreamsChangesDoNotHideAnExpiry`.
