# A column that was renamed and renamed back left rows with the wrong name

**Found by.** An independent test.

**How it showed.** A migration and its rollback ran during a pause. The 100 rows written between them kept the other name.

**Cause.** The stream showed the other layout, but that only brought the survey forward, which found nothing new.

**Fix.** The checkpoint keeps each other layout in which rows were passed on. The first survey that sees their transaction copies the table, unless its columns begin with that layout.

**Cost.** None.

**Test.** `MigrationsTest.aMigrationThatNoSurveySawInTimeIsAnnouncedAndMended`.
