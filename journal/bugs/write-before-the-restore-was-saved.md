# A folder took writes before it had saved its restore

**Found by** tracing a rare failure of `MovedFolderTest`, and shown with a slow disk. A node that was killed right after its first write took its restore's name again, and its shards stayed held.

**Cause.** Shards served once the record was in memory, and the copy of the catalog is saved later. For the same reason founders on given-up folders could outvote such a node, and stop it.

**Fix.** A node neither serves a restored shard nor takes a history's entries [until it has saved the record](../drawn-histories.md). The count of founders never stops a named folder that lacks its record: it turns clients away and runs on, so that
its log or its peers can still give it the record.

**Cost.** A restore serves a few syncs later, and not on a disk that has no room for the catalog's file.

**Tests.** `OtherHistoryTest.aFolderThatHasTakenAWriteKnowsItsHistoryAfterAPowerCut`, and the last two of `NewerFolderTest`.
