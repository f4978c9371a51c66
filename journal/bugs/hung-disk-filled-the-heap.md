# Rows kept growing behind a disk that stayed hung

**Found by** the simulation, in a test of what [an earlier fix](receipts-and-rows-ended-nodes.md) had left. No real node was run until it ended.

**How it showed.** A follower's disk hung under 2,000 tiny changes a second. After 200 s its waiting windows had 22 MB of rows, with a heap of 16 MB.

**Cause.** A replica that is ahead of its disk pauses applying, but for 5 s at most, because a full disk needs the entry that trims it. So it applied one more window every 5 s.
The log that a stuck follower takes is bounded in bytes, but the rows of tiny changes are many times as large.

**Fix.** No entry can help a hung disk, so the pause goes on for as long as the journal's sync hangs. Such a replica counts as out of touch, so its readers move to another.
Nothing changes for a replica that is not paused, or whose disk is full.

**Test.** `HungDiskTest`. Its first test fails without either half of the fix.
