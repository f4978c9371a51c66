# A shard that was down starved an HTTP worker's other streams

**Found by.** A tester.

**How it showed.** Each page took 1 s, and 13 s once the healthy streams were 5 s ahead. The worker got 5,000 of 20,000 changes in 42 s.

**Cause.** Two earlier fixes. Every page waited 1 s to hear from each stream. And the choice of the hindmost streams opened a reader until now, outside its own time limit, which needs the shard's leader.

**Fix.** The time limit covers the opening. Either question stays open after its page, and later pages do not wait for that checkpoint until it is answered or a shard is recovered by force.

**Cost.** An outage still delays about two pages by 1 s on each HTTP loop that the worker uses, of which a node has up to four. A loop keeps up to 4,096 subscriptions open for this, until two minutes after the last page at most.

**Left.** By the code, pages do not wait for a returning stream until the open question's next try, so its expiry can come a few pages later.

**Test.** `WorkersErrorsTest.anOutageDelaysOnlyTheFirstPagesOfOtherStreams` and `aStreamThatWasDownIsWaitedForOnceItAnswers`.
