# An erasure missed a row's values from before its key was widened

**Found by** an independent test. After an `int` key had become a `bigint`, erasing `{"id":"17"}` said "Erased", and readers still got the values under `{"id":17}`. In a table that the database had dropped, only the typed spelling was erased.

**Cause.** The source spelt the key by its latest checkpoint, which has no earlier definition and no dropped table. The command counted only the values of the typed spelling.

**Fix.** Each number of a key is erased with and without quotes, whatever its type is today, except in JSON columns. Without a definition, keys of up to three columns are erased in every order. The command counts the values of all spellings. Reading the earlier definitions from the source's table of news was rejected, since retention removes them.

**Cost.** Each spelling is an erasure, so a key with one number takes two of the 1,000 that may be unfinished and of the 2,000 that are remembered. Numbers past a key's fifth keep one form. A renamed column, or a value whose digits a migration changes, still needs its own erasure.

**Tests.** `SourceVouchingTest`: `anErasureFindsTheValuesFromBeforeItsKeyWasWidened`, `anErasureFindsARowOfATableThatTheDatabaseHasDropped`.
