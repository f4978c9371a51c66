# `PostgresMirror` read its whole table for each change

**Found by** an independent test on real processes.

**How it showed.** With 6,000 rows it applied 79 updates a second, where 0.7.0 applied 2,325. No release had it.

**Cause.** The new function that converts a key was volatile, so no index could serve the search.

**Fix.** The function is immutable. That gave about 400 updates a second, since each statement was still built from the catalog and planned for each change.
Each statement is now a function that keeps its plan, the catalog is read once in a transaction, and a batch is sent at once.

**Cost.** None. On a crowded machine, in turn, it applied 3,236, 4,513 and 4,012 updates a second, and the mirror of 0.7.0 2,552, 2,225 and 3,023.

**Test.** `ExamplesTest.aMirrorFindsEachRowByItsKey`.
