# After a forced recovery, a new client's plain writes failed for good

**Found by.** A tester.

**How it showed.** 30 s after a recovery that had lost writes, 6 of 100 plain HTTP writes of a client that had never written got `WRITER_FORGOTTEN`.

**Cause.** All plain writes shared the frontend's library writer. Its sessions found the loss at their next batch, and failed whoever was in that.

**Fix.** A plain write borrows a sparse session, which claims nothing about earlier batches. A late copy of a lost batch is refused by its deadline,
which is of an earlier term.

**Cost.** None beyond that of [the borrowed sessions](refused-write-saved-later.md).

**Test.** `LateWritesTest`: `aPlainWriteAfterARecoveryIsNotToldOfAnothersLoss`. The simulation no longer lets a plain HTTP write fail for good after a loss.
