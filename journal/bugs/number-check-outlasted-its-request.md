# The check of a writer's number outlasted its request

**Found by** a tester (`t4clients/04`). It came with [that check](used-number-was-saved-in-part.md).

**How it showed.** Half the shards had no majority, and four numbered writers gave up and retried. 25 of 40 writes to a healthy shard then got 429. A patient write got its 503 after 12.2 s, not 10.

**Cause.** The check was a bare call of the client library, which tries for 12 s. Each abandoned attempt kept its changes, and their share of memory, for that long.

**Fix.** The check ends when the client may have left or the request's time is up. The call goes on, but holds only its small question. `writeOnce` has other bare calls, as in 0.6.0, for the table
and for a writer from before a recovery. They do not wait for the table's shards, and were left alone.

**Cost.** None. The 503 names the shard, but not why it is silent.

**Test.** `NumberCheckTest`. Both cases failed without the fix.

**Seen.** On real nodes the tester's script passed 2 of 2, with the 503 after 10.1 s. Of the 80 other writes, one got 429; none of the control's 40 did.
