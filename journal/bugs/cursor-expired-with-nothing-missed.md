# A cursor expired although its stream had lost nothing

**Found by** a review, and shown on real nodes by a tester. **Partly open.**

**How it showed.** `CURSOR_EXPIRED` came for a prefix feed after another prefix was trimmed, for a stream after a partition that it had given away
was trimmed, and for an idle stream after its old layouts were dropped.

**Cause.** History knows only each partition's last trimmed position: not its key, and not whether an earlier one lay before a move.

**Fix.** Before a trim, the leader goes through what will be removed, and notes each stream's last change in a register (`TrimNote`). A watch that history
refuses goes on if its position is past that. A note names the layout and the recoveries that it knew, and counts for no others.

**Cost.** A prefix feed's partitions are read once more, when they are trimmed. Other feeds are read only for a trim that passes a move. Like the
scrub's, those reads are not in the metrics of partition reads. A trim by size can come a second later. There is a register for each such feed and shard.

**Left.** A dropped layout still expires an idle stream's cursor. The note shows that it missed no change. But its epoch is a sum over the shards of
its layout, so without that layout a cursor of a lost history could not be refused, and its group would not get the hand-offs that it must wait at. Keeping
both for each move is keeping the layouts, which fills the catalog. A group's lag does not use the notes, so until its checkpoint moves, the doctor can still call it expired.

**Test.** The simulation's `ExpiryTest`, and its checker, which now allows expiry only for a change of the reader's own stream. What is left has a known issue's test.
