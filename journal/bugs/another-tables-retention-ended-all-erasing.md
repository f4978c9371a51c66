# One table with a long retention capped the erasures of all others

**Found by** an independent test on real nodes.

**How it showed.** After 47,130 erasures in a table with a retention of 10 s, the shard refused more, because another table kept its files for 90 days.

**Cause.** A note stayed until the shard's first file began after it, whichever table kept that file.

**Fix.** A note goes when its own table is trimmed past it, and a cleanup has been through all nodes since it was logged. The catalog's leader tells the shards of that. Without the second condition, a note could go before its cleanup, which would then miss a trimmed value in a file that is yet to be rewritten.

**Cost.** One request to each shard at the end of a cleanup. A disk that comes back from before the erasure cannot serve the value, but keeps it until its files are rewritten without the trimmed table. A shard that release 0.7.0 has filled gets room at the end of the cluster's next erasure.

**Test.** `ErasedKeysTest.aNoteGoesWithItsOwnTablesChangesThoughAnotherTableKeepsTheFiles`.
