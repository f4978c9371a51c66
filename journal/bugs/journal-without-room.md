# While most journals had no room, the settings could not be changed (partly open)

**Found by** a review. A node that was the only full one went on following until its journal was full too. If the catalog needed such a node, `cluster set` waited until somebody freed a few megabytes.

**Cause.** All shards and the catalog share one journal, so the catalog's entry waited behind a shard's that had no room.

**Fix.** A full follower [leaves room in the journal](journal-took-what-retention-freed.md): half a segment at the least, which only the catalog, terms and checkpoints may use.

**What is left.** A node learns within 0.25 s that another program has filled its disk, or sooner if it cannot make a spare file. Entries that it takes before that, and a leader's own, are not
held to the reserve. If they exceed the spare files on most nodes at once, the wait is as before. To rule that out, every follower would have to wait for spare files on a sound disk too, and no entry could be
larger than they are. Or the catalog would need a journal of its own, with a new format and a second sync. Neither was built.

A segment that history points into still goes only when all its shards are trimmed past it or have left the node: to copy out of it needs room. It holds history, so retention frees it.

**Tests.** `FreeingRoomTest`: `theRetentionCanBeLoweredWithTheHelpOfADiskThatFilledUnderLoad` and `theRetentionCanBeLoweredThoughAnEntryFitsNoJournal`.
`KnownIssuesTest.theRetentionCanBeLoweredThoughNoJournalHasRoom` shows the rest, and is expected to fail.
