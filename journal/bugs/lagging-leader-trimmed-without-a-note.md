# A leader that had not heard of a move trimmed without a note

**Found by** seed 64010150 on ed032eed, "A cursor expired though nothing after it was trimmed". The system is wrong, not the checker. It is **open**.

**How it showed.** The cursor of an idle stream got `CURSOR_EXPIRED` after old layouts were dropped. It skips nothing.

**Cause.** `TrimNotes` makes a note only for a trim that passes a move, and asks the node's own copy of the catalog. After a long split, a shard's leader trimmed past a move that its copy lacked.
`SettingsCheck` had reached the catalog's leader, but that brings no layouts. The next note could not tell which streams had had the trimmed changes, and raised its floor to the move.
A floor counts for all streams, and `Pruner` makes it their horizon. The seed passes if that floor is not raised, which is no fix: a cursor could then skip.

This is the outcome of [a hasty trim](hasty-trim-expired-a-cursor.md), with another trigger.

**An attempt that worked, and was not kept.** The leader refreshed its copy before it made the notes, and did not trim if that failed, unless full disks had stalled the catalog. The test below then passed, once it no longer waited for a trim while it withheld the news.
The first build chose the trim before the refresh, so a follower's wish that came in those 2 ms waited a round, and `KeptJournalTest` found 17.2 MB kept where it allows 16. Choosing afterwards cured that.

But `PruningTest.aMergerThatHasMissedAMoveStillWaitsOnceItsFenceIsMerged` needs shards that trim while their nodes get no news. With the news kept from just one node that leads nothing, the reader simply got its change, and the test showed nothing.
That test guards against a skip, and this bug is only a needless error, so the attempt waits for another way to stage it. It also stops a node's trims whenever its refresh fails.

**Test.** `StaleTrimNoteTest.anIdleCursorOutlivesATrimByALeaderThatHasNotHeardOfAMove`, which is expected to fail. The case before it is the same without the lag, and passes.
