# A 503 came after 12 to 15 s, where the manual says 10

**Found by** an independent test, while a shard had no majority.

**Cause.** The frontend's client began attempts for 10 s, and one that finds no leader takes 3 s.

**Fix.** It begins none after 7 s. One timer for the whole request was rejected: it would lose the refusal's reason, and end requests that are only slow.

**Cost.** A refusal that comes at once is retried for 7 s and not 10.

**Test.** `HttpCutTest.everyRequestToAShardThatIsDownForAllIsRefusedWithinTenSeconds`.
