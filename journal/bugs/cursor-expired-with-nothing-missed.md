# A cursor expired although its stream had lost nothing

**Found by** a review, and shown on real nodes by a tester. **Partly open.**

**How it showed.** `CURSOR_EXPIRED` came for a prefix feed after another prefix was trimmed, for a stream after a partition that it had given away
was trimmed, and for an idle stream after its old layouts were dropped.

**Cause.** History knows only each partition's last trimmed position: not its key, and not whether an earlier one lay before a move.

**Fix.** Before a trim, the leader goes through what will be removed, and notes each stream's last change in a register (`TrimNote`). A watch that history
refuses goes on if its position is past that. A note names the layout and the recoveries that it knew, and counts for no others.

**Cost.** A prefix feed's partitions are read once more, when they are trimmed. Other feeds are read only for a trim that passes a move. Like the
scrub's, those reads are not in the metrics of partition reads. A trim by size can come a second later. There is a register for each such feed and shard.

**Dropped layouts.** Before they go, each shard brings its note up to date, and the catalog keeps each stream's hand-offs since its last change. A merger leads a cursor from there through them
without asking any shard, and a group still waits for its givers. Such a cursor's epoch cannot be checked, so the list of recoveries decides, as when a shard has forgotten it.
That costs up to about a kilobyte of catalog for each idle stream, and 200 KB for a feed.

**Left.** A stream that is idle through more hand-offs than that still expires its cursor. A reader is owed every hand-off, and any number can come, so a catalog of bounded size cannot keep them all.
To leave some out would let a group's stream pass a giver that has not finished.

**Test.** The simulation's `ExpiryTest` and `PruningTest`, and its checker, which allows expiry only for a change of the reader's own stream, or more dropped hand-offs than a stream keeps. What is left is in `KnownIssuesTest`.
Three cases of `PruningTest` fail if the catalog keeps no idle stream's hand-offs.
