# `PostgresMirror` stored other values than the database had

**Found by** an independent test on real processes.

**How it showed.** A domain over `bytea` held Base64 text, one over `jsonb` a JSON string, and an added column its later default.

**Cause.** Three special cases went by the declared type, and absent columns were left to their defaults.

**Fix.** Every value goes through its base type's text input, arrays included. An absent column that may be NULL is NULL.

A second test found that `jsonb` took the sign off a float's `-0`, and that an array of a domain over an array ended the mirror. The zero is now quoted first, and the inner arrays become elements.
JSON cannot show where the elements begin if such an array has several dimensions, so the source leaves that one as text.

**Cost.** That rare array has another form than in 0.7.0.

**Test.** `ExamplesTest.aMirrorKeepsRowsWhoseKeysChangeTheirFormAndStoresEachValueAsItIs`, which never ended with the old mirror.
