# Readers that opened between moves ended a node

**Found by** a fixer, who followed up that [each change of a feed decodes all its layouts](old-layouts-stall-the-loop.md).

**How it showed.** A table of 4,096 streams had 120 moves, and after each a reader of one partition was opened. A node of 256 MB ended with `OutOfMemoryError`.

**Cause.** Each change made a new copy of all the feed's layouts. A merger that follows no layouts keeps the copy from its start, so memory grew with the square of the moves.

**Fix.** The catalog's copy decodes each layout's fact once, and all versions of the feed share the result.

**Cost.** None.

**Test.** The command line's `MemoryTest.readersThatOpenBetweenMovesDoNotEachKeepTheirOwnLayouts`, which ends a node without the fix.
