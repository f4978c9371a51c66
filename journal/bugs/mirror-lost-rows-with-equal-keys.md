# `PostgresMirror` lost rows whose keys were equal only in SQL

**Found by** an independent test on real processes.

**How it showed.** Widening a key from int to bigint emptied the mirror. Lowering the case of a `citext` key lost half the rows.

**Cause.** Such a row has two keys in Braid, whose changes come in any order. The old key's delete removed the new row.

**Fix.** A side table says which key wrote each row, and from which position. Only that key deletes the row, and another takes it over only from a later position.

**Cost.** A side row and a few more statements for each change. A mirror of 0.7.0 must be filled anew, and says so at its start.

**Test.** `ExamplesTest.aMirrorKeepsRowsWhoseKeysChangeTheirFormAndStoresEachValueAsItIs`, which never ended with the old mirror.
