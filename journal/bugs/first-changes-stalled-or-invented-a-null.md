# Reading a new table's first changes could stall a source, or invent a null

**Found by** an independent test of that fix, before its release.

**How it showed.** Under `transaction_timeout`, the server ended the reading's connection each time, and no table got a change any more. And a row from before a column was added had that column as null, which ended the mirror.

**Cause.** A closed connection counted as passing, and the saved checkpoint owed the reading. The parser gave every row the table's present columns.

**Fix.** The reading lifts the server's limits on its transaction, and the gap is announced after three attempts. A new row ends with the last column that was printed.

**Tests.** `FirstChangesTest.aGapIsAnnouncedIfEveryAttemptEndsTheSession` and `aRowLacksAColumnThatWasAddedLater`.
