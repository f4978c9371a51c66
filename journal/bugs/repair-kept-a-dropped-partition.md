# An add or a repair kept the rows of a dropped partition

**Found by** an independent test, in two ways.

**How it showed.** A partition was dropped between a source's drop and its next add, or a forced recovery lost the partition's deletes. Its rows stayed in the live table for good, and `shop.progress` named no exception.

**Cause.** A sweep took only the rows of one table that the checkpoint knew.

**Fix.** After an add or a repair, the source goes through every table in Braid that has its prefix. It deletes its own rows of another generation whose table the survey does not have, unless it does not select that table, and puts a `drop` into `shop.tables`. Until then the table is in `except`. A source of 0.7.0 does this once after the upgrade. A repair also drops the source's name first if that has marks above the new generation, which another program could leave under 0.7.0.

**Cost.** One more snapshot of each existing table, in the background. Live changes wait only while one with such rows is read again.

**Test.** `SourceTablesTest.aSourceThatIsAddedAgainDeletesTheRowsOfWhatWasDroppedMeanwhile`.
