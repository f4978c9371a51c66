# A group that was behind on the widest feed could not be shown, sought or dropped

**Found by** the first run of `AllLimitsTest`.

**How it showed.** With 1,024 tables, 4,096 streams and three nodes on three busy cores, `group show` got no answer in three minutes.

**Cause.** Counting took longer than a call's 15 s. The client asked again, and the abandoned counts went on beside the new one.

**Fix.** A request leaves the remaining streams uncounted after 10 s. `PartitionSet.within` no longer sorts, which alone was not enough.

**Cost.** Such a status shows some lags as unknown.

**Test.** `AllLimitsTest`, which hung there three times before.
