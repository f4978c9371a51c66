# A second short leap of all clocks broke starts by time

**Found by** a tester. It came with the fix of [a silent skip](trim-in-a-leap-hid-expired-changes.md).

**How it showed.** All clocks were a day ahead for 3 s and were set right. Retention passed that. The same leap came again, with one change.
Starts by time then gave too much, and `CURSOR_EXPIRED` once retention had passed the second leap. The first leap needed no change.

**Cause.** A shift asks the shards for their first change in each span of stamps that are dated in the future, also in those of earlier leaps.
A shard that has trimmed any later change answers with the span's first stamp. So the shift recorded that a change might be dated at the present.

**Fix.** `Dates.mayHaveChangesAfter` leaves out the stamps that earlier shifts recorded as having no change: those dated between the time that the clocks went back to and the first
change after it, and those after the last change. Shards answer as before, and no format changes.

**Left.** A shift that is already recorded is not corrected.

**Test.** `WrongClocksTest.aStartByTimeWorksAfterASecondLeapThoughRetentionHasPassedTheFirst`.
On three real nodes under faketime, the tester's two cases pass, and the two cases of the silent skip are still refused.
A throwaway simulation of random clock steps, writes, trims and restarts skipped no rightly dated change in 2,500 runs. With the old silent skip put back, it did in 5 of 500.
