# A 503 came after 12 to 15 s, where the manual says 10

**Found by** an independent test, while a shard had no majority.

**Cause.** The frontend's client began attempts for 10 s, and one that finds no leader takes 3 s.

**Fix.** It begins none after 7 s, so the refusal still has its reason. Opening a read, joining a group and making a writer take several calls, and also have one timer of 10 s. An operator's commands have none, since they may rightly take longer.

**Cost.** A refusal that comes at once is retried for 7 s and not 10.

**Test.** `HttpCutTest.everyRequestToAShardThatIsDownForAllIsRefusedWithinTenSeconds`.
