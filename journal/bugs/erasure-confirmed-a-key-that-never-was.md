# "Erased" for a key that never existed, while the data stayed

**Found by** an independent test on real nodes.

**How it showed.** The manual's `{"id":17}` missed a `bigint` row, whose key is `{"id":"17"}`. So did a key with a space.

**Cause.** Keys are bytes, and only the preview counted values.

**Fix.** The catalog's leader asks the table's sources how they spell the row's key, and erases that too, for every kind of client. The command also says how many values readers could get, and points at the spelling if there were none. It refuses nothing, since disks may have values that nobody can read, and a key's type may have changed.

**Cost.** The command searches for up to 3 s first. An erasure in a source's table waits while that source moves to another node. The library, HTTP and `--json` give no count.

**Test.** `SourceVouchingTest.anErasureFindsARowWhoseKeyIsSpeltOtherwiseAndTellsOfOneThatNeverWas`.
