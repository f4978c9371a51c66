# An HTTP worker's pages hid one stream's final error

**Found by.** A tester.

**How it showed.** One stream had expired, or its checkpoint was lost, while the others got writes. Five of eight workers got over 240 pages in 30 s and no error.

**Cause.** A page with changes left a refusal to the next request, or ended before it came. A worker's streams race anew in each request, so a sound one won each time.
The library's workers keep their subscriptions, and one's refusal ends them all.

**Fix.** A final refusal fails a page of several streams. A page with changes is sent only once each stream has answered, or 1 s after they were opened.

**Cost.** A full page waits for its slowest stream to open. While a stream is down, [the first pages](down-shard-starved-a-worker.md) take 1 s.

**Left.** A refusal that takes over 1 s comes only with a later page, if it is quicker then. `KnownIssuesTest` shows it.

**Test.** `WorkersErrorsTest.anotherStreamsChangesDoNotHideAnExpiry`.

**Later (DC42, EA12).** The coordinator then looked for expiries in the background, so pages that were full at once hid one for up to 2 s. Each page now asks its shards how far they have trimmed (`ExpiryWatch.confirm`).
That costs a round trip for each page, and 130 ms once in an outage. `soHasAPageThatIsFullAtOnce` was expected to fail, and passes.
A shard that takes longer is still asked only in the background. It cannot be told from one that is down, which must delay no page of other streams. `anExpiryComesBeforeOtherStreamsPagesThoughItsShardSeemsToBeDown` is expected to fail.

**What failed.** A build that waits 480 ms for a shard, and 3 s for its check, passed that test. It failed eight cases of `WorkersErrorsTest` in which an outage must delay no page of other streams, and a slower shard would still hide its error.
