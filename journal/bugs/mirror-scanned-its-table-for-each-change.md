# `PostgresMirror` read its whole table for each change

**Found by** an independent test of [an earlier fix](mirror-lost-rows-with-equal-keys.md). No release had it.

**How it showed.** A copy of 3,000 rows read 4.5 million.

**Cause.** The function that turns a key's JSON into text was volatile by default, so no index could be searched with its result.

**Fix.** It is declared `IMMUTABLE`.

**Cost.** That test still measured 2.0 ms of the server's time for an update, against 0.23 ms with the mirror of 0.7.0.

**Test.** `ExamplesTest.aMirrorFindsEachRowByItsKey`.
