# Large erased rows with a time in their key were read again for ever

**Found by** an independent test.

**How it showed.** Sixty erased rows of 400 KB were sent over and over.

**Cause.** The sink asked for each key with Braid's form of the time, and the capture ticks a row off by PostgreSQL's. Only a chunk that held all wanted rows ended the rest.

**Fix.** The sink asks in PostgreSQL's form.

**Test.** `SourceVouchingTest.largeErasedRowsWithATimeInTheirKeyAreReadAgainOnce`.
