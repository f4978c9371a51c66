# The mirror deleted the rows of a table that inherits

**Found by** an independent test.

**How it showed.** Orders were moved to an archive that inherits from their table. `PostgresMirror` deleted them from both.

**Cause.** Its statements lacked `ONLY`.

**Fix.** They have it, unless the mirror's table is partitioned.

**Test.** `ExamplesTest.aMirrorLeavesTheRowsOfATableThatInherits`.
