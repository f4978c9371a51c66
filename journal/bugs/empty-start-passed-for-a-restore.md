# A shard that began empty passed for a restore of the first shard

**Found by** an independent test on real processes.

**How it showed.** After any shard was recovered empty, numbered writers of the healthy shard 0 got `WRITER_FORGOTTEN`. No release had this.

**Cause.** The stamp of an empty start was kept in a field of restores, so that it could be saved before `cluster upgrade`. `wasRestoredAfter` reads that field, also on nodes of 0.7.0.

**Fix.** It is stored as its complement, which is below every stamp.

**Cost.** None.

**Test.** `EmptyStartTest`.
