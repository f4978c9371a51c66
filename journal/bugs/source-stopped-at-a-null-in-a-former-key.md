# A NULL in a former key column stopped a source for good

**Found by.** An independent test.

**How it showed.** After a table with a full identity got another key, an update set the old key to NULL. Every run then ended with a `NullPointerException`.

**Cause.** The change was keyed by the checkpoint's definition, and the survey that would mend that came only after it.

**Fix.** A row that lacks a value of its table's key suspends that table, which the next survey copies.

**Cost.** None.

**Test.** `MigrationsTest.aMigrationThatNoSurveySawInTimeIsAnnouncedAndMended`.
