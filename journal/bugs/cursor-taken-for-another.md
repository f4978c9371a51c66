# A cursor was taken for that of something else

**Found by.** A tester.

**How it showed.** `group seek --to` a partition's cursor moved all streams, past 153 waiting changes. A cursor of a `firstLayout()`
reader resumed the stream that follows moves, and gave 100 of 201 changes or a false `CURSOR_UNSAFE`.

**Cause.** The seek took every negative stream number for the whole feed. A cursor did not say that it was of the first layout.

**Fix.** A seek refuses a partition's cursor. A first-layout cursor has a bit in its stream number, resumes its own view, and is
refused by groups, by their workers and by a reader that follows moves. One stored without the bit still resumes with the option, and
cannot be told from another without it.

**Cost.** Release 0.4.0 cannot resume a cursor that has the bit.

**Test.** `SeekTest.aPartitionsCursorMovesNoStream`, `FirstLayoutTest`.
