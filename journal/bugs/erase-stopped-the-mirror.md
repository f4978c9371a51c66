# `braid erase` stopped `PostgresMirror` for good

**Found by** an independent test on real processes.

**How it showed.** It ended with an exception at each start.

**Cause.** It took the table's name from a delete's header, which an erased change lacks.

**Fix.** The side table of [owners](mirror-lost-rows-with-equal-keys.md) names the table, so a delete needs only its key.

**Cost.** None.

**Test.** `ExamplesTest.aMirrorKeepsRowsWhoseKeysChangeTheirFormAndStoresEachValueAsItIs`, which never ended with the old mirror.
