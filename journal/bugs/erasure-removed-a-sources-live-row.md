# Erasing an anonymised customer removed her live row from a source's table

**Found by** an independent test on real nodes.

**How it showed.** After an update that cleared her address and an erasure of her key, snapshots lacked the row, while progress records vouched for the table.

**Cause.** An erasure takes the latest value too, and the source did not hear of it.

**Fix.** The edit that records the erasure also notes that the sources owe that row. They read it again, and until then snapshots wait and progress records list the table in `except`.

**Cost.** Snapshots of the table wait about a second after an erasure, and for as long as its source is paused or down. A key of a rare type costs a copy of the table.

**Test.** `SourceVouchingTest.anErasureLeavesTheRowThatTheDatabaseStillHas`.
