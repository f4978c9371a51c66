# A Kafka reply that repeated a long text could not be encoded

**Found by** `testing/fuzz`, with seed 698614722 and six rounds.

**How it showed.** CreateTopics with a setting of about 32 KB counted an internal error, and the connection was closed instead of answered. A real client tries that again until its timeout.

**Cause.** Kafka's strings end at 32,767 bytes, and its generated classes throw beyond that. Replies grew past it in three ways: a refusal quotes a name or a setting, a member's id is the client's id
and more, and each byte that is not UTF-8 comes back as three.

**Fix.** `ReplyText` takes the middle out of refusals and of the client's part of a member's id beyond 4,000 characters. A request with a string that could not be sent back is refused as it is read, so no such
name is stored in a group either.

**Cost.** None known. Text that is valid UTF-8 is never refused.

**Test.** `LongTextsTest`. All four cases fail without the fix.
