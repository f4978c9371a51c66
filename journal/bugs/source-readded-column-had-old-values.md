# A column that was dropped and added again had its old values

**Found by.** An independent test.

**How it showed.** After `DROP role` and a later `ADD role`, all 100 rows still had the dropped value. After `DROP EXPRESSION`, all rows lacked the column.

**Cause.** Dropping a column caused no copy, and a survey compared only the present columns. A generated column that became an ordinary one looked like a new, empty one.

**Fix.** A table stays trusted only if its earlier columns are the first of its present ones, and each further one has a number above all that it ever had.

**Cost.** Dropping a column copies the table.

**Test.** `MigrationsTest.aColumnThatIsDroppedAndLaterAddedAgainHasNoOldValues` and `aGeneratedColumnThatBecomesAnOrdinaryOneIsCopied`. The test that a dropped column causes no copy was wrong, and the first of these replaces that half of it.
