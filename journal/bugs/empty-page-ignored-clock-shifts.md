# An empty page called a day too much complete

**Found by** a tester (`t-core/01`).

**How it showed.** After all clocks were set back, `complete_through` of a page without a batch was still by the old clocks.

**Cause.** A reader learned the shifts only with its first batch.

**Fix.** It starts with those of the feed's description.

**Cost.** None.

**Test.** `ReaderDatesTest`.

**Seen.** The script passed 1 of 1.
