# A neighbour's wrong offset replaced the refusal of a seek beyond the end

**Found by** an independent test with two kcats on one host.

**How it showed.** `kcat -o 50` was refused at an end of 10, and so was another's `kcat -o 9999`. Once the topic had grown, the first command skipped 40 records.

**Cause.** A token, host, `client.id` and partition had one stored refusal. Any other name with the same place among a shard's 4,096 displaced it too.

**Fix.** Each place keeps its last 16 refusals. A connection that seeks elsewhere lifts only the one that it got itself.

**Cost.** At worst about 1 MB of a shard's registers.

**Test.** `ResumingTest.andThoughThatClientIsRefusedAnotherOffsetAndSeeksAway`.

**What is left.** Sixteen later refusals in one place, none of them lifted, still displace one.
