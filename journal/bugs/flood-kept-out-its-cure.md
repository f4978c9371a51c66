# A flood kept out a revocation, a lower retention, a seek and a drop

**Found by** a review.

**How it showed.** With 5,000 requests for tickets in flight, which any token may send, the catalog refused every change. A flood of `group show`, or of questions to a shard, did the same to seeks and drops.

**Cause.** Each of three queues served in order of arrival, and refused everybody once full.

**Fix.** All who wait for a ticket share one turn. That, revocations and changes of settings have every other turn. A connection with over 16 requests of one kind in flight comes last for statuses, and gets only three quarters of the open questions.

The first attempt gave all who shared a turn the same ticket. `LateOrdersTest` showed that a ticket also identifies a request: eight resizes became one.

**Cost.** A count by type for each request.

**Test.** `FloodTest`. Its four cases fail without the fix. No case revokes a token.

**Left.** Thousands of connections with few requests each still compete with the operator as equals, and so do the HTTP callers of one token, who share a connection.
