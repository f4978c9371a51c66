# After hundreds of moves, opening a feed of many streams stalled every node

Found by a tester. After 300 moves in a feed of 2,000 streams, one reader of all streams caused over 100 elections, and a
reader of another table waited up to 20 s. Each further move did it again.

**Cause.** To find its stream's last hand-off, each merger compared every kept layout with the one before it, range by
range, on the loop. So did the check of each cursor. A move reopens all the feed's mergers.

**Fix.** `HandOffIndex` notes once for each layout which streams it changed, and the next version of the feed takes that
over. Mergers and the check of cursors look only at the layouts that changed their stream. Two layouts are compared in one
pass, and locating a start stops going through layouts once it has all shards.

**Cost.** Twice one bit for each stream and kept layout.

**Left.** The decoding of all layouts at each change was [fixed later](readers-kept-their-own-layouts.md). Lag is still counted layout by layout.

**Tests.** `OldLayoutsTest.movesOfOtherStreamsDoNotAddToTheCostOfOpeningOne` and `anIndexFindsTheHandOffsThatItsFeedDoes`.
