# After a schema was renamed, its tables got no live change and were copied over and over

**Found by.** An independent test.

**How it showed.** On PostgreSQL 14 and 15, none of 50 changes arrived, and the table was copied 23 times in 12 s.

**Cause.** Those releases go on sending the schema's old name, so each change suspended the table.

**Fix.** The stream's schema is no longer compared. The survey notices the renaming.

**Cost.** Until that survey, changes go to the table of the old name.

**Test.** `MigrationsTest.aRenamedSchemasTableGetsItsLiveChangesAndIsCopiedOnce`.
