# History was paced below the write rate, until a reader expired

**Found by** a review of the audit's results, and shown on real nodes by a tester.

**How it showed.** Syncs got 20 ms slower while a reader was 12 s behind 20 MB a second of writes. It got 10 MB a second, and expired after 30 s.

**Cause.** `HistoryRate` blamed history for any longer wait of commits, and learnt what is healthy only while nobody read history. So it stayed at a
floor that knew nothing of the writes.

**Fix.** A wait that stays long at the floor becomes the healthy one. The floor is on top of the rate at which the node's shards are written.

**Cost.** On a node that is at its limit, catching up takes more from live readers than it did.

**Test.** `HistoryRateTest`. Its case of a wait with another cause demanded that the rate stay at the floor, and now demands that it leave it.
