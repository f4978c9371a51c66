# After a long leap of all clocks, a start by time passed over expired changes in silence

**Found by** a tester.

**How it showed.** A change was saved. All clocks were then a day ahead until retention had trimmed it and a change of the leap, then an hour behind, then right.
A start just before the first change gave the newest changes, and no `CURSOR_EXPIRED`. A second leap without changes, before or after, did the same.

**Cause.** A shift asks each shard for its first change after the time that the clocks went back to. A shard that had trimmed it answered with its *last* trimmed change, the leap's.
So the shift recorded that no change had a time before the leap's, and starts by time passed over all stamps before it.

**Fix.** Such a shard answers with the first stamp that it may have had.

**Cost.** A shard does not know when its trimmed changes were saved. So once a change of a leap has been trimmed, clocks that are set right look like clocks that are set back too far.
Starts by time then get `CURSOR_EXPIRED` until the clocks reach the leap's time, where they worked before. With the default settings that takes a leap that lasts for over a day.
It is **open**, since to tell the two apart files would have to keep the gaps between trimmed changes: `WrongClocksTest.aStartByTimeWorksAfterALeapThatOutlastedRetention`.
A shift that is already recorded is not corrected.

**Test.** `WrongClocksTest.norIfThatChangeExpiredDuringTheLeap`. Three real nodes under faketime skipped without the fix and refused with it, with one leap and with two.
A throwaway simulation of random clock steps, writes and trims skipped a rightly dated change in 5 of 500 runs without the fix, and in none of 2,000 with it.
