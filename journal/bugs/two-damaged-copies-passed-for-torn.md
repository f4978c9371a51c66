# Two damaged copies of a last write passed for torn ones

**Found by** reading, as what [an earlier fix](power-cut-hid-damage.md) had left, and then shown in the simulation.

**How it showed.** A write was acknowledged, the power failed within 0.25 s, and the write was damaged on both disks that had it. The shard went on without it, and told nobody.

**Cause.** The mark of the journal's end was synced after the acknowledgement, and without it damage has the bytes of a torn write.

**Fix.** [Every commit syncs the mark](../second-sync.md) before anyone relies on it. So a torn write beside a lost disk no longer waits for an operator either.

**Cost.** A second sync for each commit.

**Tests.** `TornOrDamagedTest.damageToBothCopiesOfTheLastWriteBeforeAPowerCutIsNoticed`, `DamageBesideAnEmptyDiskTest.twoDamagedDisksLoseNoAcknowledgedWriteUnnoticed` and the ending of `ReplicationFuzzTest` failed without the fix.
