# An HTTP worker with time to spare never got some streams, or stalled after a move

**Found by** an independent test of groups.

**How it showed.** A worker that took 2.5 s a page never got the upper half of 2,048 streams, or a quiet prefix beside busy keys. After a move between
idle streams, a worker with a backlog waited 25 s for an empty page.

**Cause.** Streams that were behind went first only after a full page. That page then had only them, even if they had just a hand-off to pass.

**Fix.** [The oldest go first in every page](../oldest-first.md), and all streams are open.

**Cost.** Changes wait while a stream that is over 3 s behind catches up. An idle stream beside a busy one may cost its shards an empty entry every 3 s.
A stream that fails before the coordinator calls it silent delays a page by 0.4 s, once in 15 s. A slow worker's page waits for all its streams to open, also beyond its `wait`.

**Test.** `StarvedStreamsTest` and `UnopenedStreamTest`. The quiet prefix has only the script `groups/10`.

**Left.** A page that is full at once can still come before a slower stream's `CURSOR_EXPIRED`. Nothing is skipped. Waiting would cost each full page the opening of all streams.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
