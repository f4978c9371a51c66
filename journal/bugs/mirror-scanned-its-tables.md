# `PostgresMirror` read its whole table for each change

**Found by** an independent test on real processes.

**How it showed.** With 6,000 rows it applied 79 updates a second, where 0.7.0 applied 2,325. No release had it.

**Cause.** The new function that converts a key was volatile, so no index could serve the search.

**Fix.** The function is immutable.

**Cost.** The tester measured 477 updates a second with that word, still a fifth of 0.7.0. The statements are built from the catalog and planned for each change. That is open.

**Test.** `ExamplesTest.aMirrorFindsEachRowByItsKey`.
