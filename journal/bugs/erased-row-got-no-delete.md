# An erased row got no delete when its table was emptied

**Found by** an independent test.

**How it showed.** A live row was erased, and its table was truncated or its partition dropped before the source had read it again. Readers that had the row kept it for good, while progress vouched.

**Cause.** A sweep deletes what a snapshot shows, and the erasure had taken the row out of snapshots. The second reading found nothing, and wrote nothing.

**Fix.** A source that has written no change of the key by the end of that reading reports the row as missing. The catalog then ends its debt, unless it is the last source of the table to owe that row. The last one writes the delete. A source that does write the key ends the debt of all.

**Cost.** A reader can get a second delete, if the row was deleted just before the source took the debt on. The delete's header names the root, since nothing tells which partition had the row.

**Tests.** `SourceVouchingTest.anErasedRowGetsItsDeleteThoughNoSweepFindsIt` and `ofTwoSourcesNeitherDeletesAnErasedRowThatTheOtherStillHas`.
