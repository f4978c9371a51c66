# A snapshot of a pinned table that had grown had old values and deleted keys

**Found by** an independent test. It had 128 rows for 50 keys.

**Cause.** A row is replaced only within its partition, and nothing recorded that keys had moved.

**Fix.** The catalog records among how many partitions the keys were placed, and that a hash has changed. Such a table gives only snapshots of single partitions. Under the partitioner `any` an operator must vouch for the producers. [Why the keys are not resolved instead](../settings-of-latest-values.md#keys-in-two-partitions).

**Cost.** Those refusals. A table that grew under 0.7.0 is refused even if it was empty then, and a hash that was changed under 0.7.0 is not known. A new snapshot of a pinned table needs the catalog, and a change of its hash needs its shards.

**Tests.** `PinnedSnapshotsTest`.
