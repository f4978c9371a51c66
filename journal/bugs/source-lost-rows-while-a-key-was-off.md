# Rows were lost if a key was off for a moment under a full replica identity

**Found by.** An independent test.

**How it showed.** A reload dropped the key, inserted newer rows, deleted the older duplicates and added the key again. The 100 reloaded rows were missing.

**Cause.** With a full identity the stream does not show the key, and the next survey found the same key columns.

**Fix.** A table's stamps include the OID of its key's constraint, which no later key has.

**Cost.** Replacing a key by an equal one copies the table.

**Test.** `MigrationsTest.aMigrationThatNoSurveySawInTimeIsAnnouncedAndMended`.
