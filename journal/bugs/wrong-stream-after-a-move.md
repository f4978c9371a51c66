# A read until now named the wrong stream

**Found by.** A tester.

**How it showed.** A slow reader of the whole feed got 20 changes from after a move, 11 of them with their old stream.

**Cause.** Streams were named by the layouts known at the start, but the last page of a reader that is behind reaches beyond its end.

**Fix.** A change above the reader's end stamp has no `stream`.

**Cost.** None.

**Test.** `PutAndTailTest.aChangeBeyondTheEndOfAReadIsNotGivenAStreamByOldLayouts`.
