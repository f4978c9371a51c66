# A reader from the earliest was told of a trim, and lacked nothing

**Found by** the simulation, with seed 883002 and `--charged`, on an earlier commit. Three more kinds were known issues.

**How it showed.** The reader had a stream that existed for one late layout, and never had a change.

**Cause.** A busy leader had trimmed past the feed's first move without a note. The next note then knew only each partition's last change, and gave every stream the same floor, also those that came later. The floor went into the stream's horizon when the layouts were dropped. A shard whose copy of the catalog was behind answered the pruner with such a floor too.

**Fix.** Each stream that had a trimmed partition gets the end of its time with it, and no other stream gets anything. A shard that does not know a layout yet is sent the feed. To wait for it was tried first, and let one node that heard no news stop all pruning. A start has the note of a coming trim made at once, and asks the index about the last layout. A note that needs only the first layout outlasts a restore. [The options](../trim-notice.md#what-stays-inexact) are with the design.

**Left.** After a trim without a note, the changes are gone, and a stream that had such a partition earlier is still told.

**Cost.** A start at the earliest of a prefix feed, or of a feed that has moved, asks each trimmed shard once more, and can wait 1 s for a note.

**Tests.** `NeedlessNoticesTest`, `StaleTrimNoteTest.anIdleCursorOutlivesATrimByALeaderThatHasNotHeardOfAMove` and `ExpiryTest.aPrefixFeedsCursorOutlivesOtherKeysThoughARestoreFollowsTheirTrim`.
