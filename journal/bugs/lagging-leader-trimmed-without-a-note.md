# A leader that had not heard of a move trimmed without a note

**Found by** seed 64010150 on ed032eed, "A cursor expired though nothing after it was trimmed". The system is wrong, not the checker.

**How it showed.** The cursor of an idle stream got `CURSOR_EXPIRED` after old layouts were dropped. It skips nothing.

**Cause.** `TrimNotes` makes a note only for a trim that passes a move, and asks the node's own copy of the catalog. After a long split, a shard's leader trimmed past a move that its copy lacked.
`SettingsCheck` had reached the catalog's leader, but that brings no layouts. The next note could not tell which streams had had the trimmed changes, and raised its floor to the move.
A floor counts for all streams, and `Pruner` makes it their horizon. The seed passes if that floor is not raised, which is no fix: a cursor could then skip.

This is the outcome of [a hasty trim](hasty-trim-expired-a-cursor.md), with another trigger.

**Fix.** A leader refreshes its copy of the catalog before it makes the notes, and does not trim if that fails. A catalog that full disks have stalled can confirm no refresh, and may need the trim, so then it goes on.
A shard on full disks does not refresh either. It costs each trim one more round trip, which the shards of a node share.

**A first build that was a round late.** It chose the trim, and then refreshed. A follower's wish that came in those 2 ms had to wait for the next round, and `KeptJournalTest` found 17.2 MB kept where it allows 16.
The trim is now chosen after the refresh.

**Test.** `StaleTrimNoteTest.anIdleStreamsCursorOutlivesATrimByALeaderThatHadNotHeardOfTheMove`. It used to keep the news from the leader until that had trimmed, which it now refuses to do. So it keeps them for three retentions, and then waits for the trim.
