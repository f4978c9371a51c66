# `PostgresMirror` stored other values than the database had

**Found by** an independent test on real processes.

**How it showed.** A domain over `bytea` held Base64 text, one over `jsonb` a JSON string, and an added column its later default.

**Cause.** Three special cases went by the declared type, and absent columns were left to their defaults.

**Fix.** Every value goes through its base type's text input, arrays included. An absent column that may be NULL is NULL.

**Cost.** None.

**Test.** `ExamplesTest.aMirrorKeepsRowsWhoseKeysChangeTheirFormAndStoresEachValueAsItIs`, which never ended with the old mirror.
