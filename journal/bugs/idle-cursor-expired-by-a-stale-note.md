# An idle cursor expired because of another table's trim

**Found by** a tester.

**How it showed.** The cursor of a stream that never had a change, with 7 hand-offs, got `CURSOR_EXPIRED` on a healthy cluster after the second drop of old layouts.

**Cause.** A trim that passes a move makes a `TrimNote` for every feed, also on shards that have had no change of it. A drop of layouts brings only the notes of shards
with a trimmed change up to date, so the others named a dropped layout. A shard's next note took that for a move that it had missed, and raised its floor, which counts for all streams.

**Fix.** A missed move raises the floor only if the old note has a change. The floor is there because a change may have been given to the wrong stream. A note without one says
only that the shard had no change of the feed up to its stamp, which holds under any layout. Its earlier floor stays, and so does the floor for changes that were trimmed without a note.

To bring every shard's note up to date at each drop would also work. But a shard whose catalog lags answers that it knows nothing, so that would give more needless errors.

**Cost.** None. A floor that is already stored stays.

**Test.** `StaleTrimNoteTest`. Its first case fails without the fix. Its second shows that a cursor that has missed such a shard's change still expires.
