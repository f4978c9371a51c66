# A shard that was recovered empty gave an incomplete copy without an error

**Found by** the fixer of the same bug for snapshots, who left two cases open: a new Kafka consumer of a compacted topic, and any snapshot before `cluster upgrade`.

**Cause.** Only snapshots looked at the catalog's note of an empty start, and that note was a new kind of record, which waits for version 9.

**Fix.** The note is now a stamp in the record of the recovery, in a field that 0.7.0 reads only for restores. A recovered catalog thus gets it back too. A fetch at the beginning of a compacted partition is refused until `--keep latest --complete`, which leaves the topic's own settings in charge of its values.

**Cost.** After a loss, each fetch at offset 0 of a compacted topic asks the node's catalog. A node of 0.7.0 neither writes the note nor heeds it.

**Test.** `EmptyStartTest`, on both versions.
