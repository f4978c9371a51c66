# A leader that had not heard of a move trimmed without a note

**Found by** seed 64010150 on ed032eed, "A cursor expired though nothing after it was trimmed". The system is wrong, not the checker. It is **open**.

**How it showed.** The cursor of an idle stream got `CURSOR_EXPIRED` after old layouts were dropped. It skips nothing.

**Cause.** `TrimNotes` makes a note only for a trim that passes a move, and asks the node's own copy of the catalog. After a long split, a shard's leader trimmed past a move that its copy lacked.
`SettingsCheck` had reached the catalog's leader, but that brings no layouts. The next note could not tell which streams had had the trimmed changes, and raised its floor to the move.
A floor counts for all streams, and `Pruner` makes it their horizon. The seed passes if that floor is not raised, which is no fix: a cursor could then skip.

This is the outcome of [a hasty trim](hasty-trim-expired-a-cursor.md), with another trigger.

**Fix.** None was tried, since the system was frozen. The catalog's answer to `SettingsCheck` could name its version, and a leader whose copy is older could fetch it and make the notes before it trims.

**Test.** `StaleTrimNoteTest.alsoIfTheShardsLeaderHasNotHeardOfThatMove`, which is expected to fail. The case before it is the same without the lag, and passes.
