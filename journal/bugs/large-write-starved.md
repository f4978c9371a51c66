# Over a slow uplink the library sent a large write again and again

Found by two testers. 2 MB over 2 Mbit/s timed out after 15 MB had been sent. It came with [the deadlines of writes](dead-writers-batch-saved-later.md).

**Cause.** The first copy was late, and each doubled the next one's life only once it had arrived. Meanwhile the writer took the silence for a bad proxy and sent more
copies, which shared the uplink and made each other later. Before there were deadlines, the first to arrive was saved.

**Fix.** While much is in flight and unanswered, the writer asks its link for an echo. If that queues on a link that works, the next copy's life becomes twice the time
travelled, and no other copy is sent within it. The tester's case now takes 17 s and sends 4.2 MB.

**Cost.** The first large batch to each shard still goes twice over such a link. A proxy that fails there is left only when the copy's life is over.

**Test.** `SlowUplinkTest`.
