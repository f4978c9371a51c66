# A catalog that went on after its recovery was discarded, and a table with it

**Found by** a tester.

**How it showed.** One node recovered the catalog and went down. The other two returned, made a table and took 100 writes. When the first came back, the table was `NOT_FOUND`, and status had no problem.

**Cause.** Only shards could count as a second history. A left-out catalog always yielded.

**Fix.** It counts as one if it has a table from after the recovery that the present catalog lacks. Its nodes then stop, and keep their data.
A tester found two gaps in the first form, which are closed: a table in the log's last entry, which a start does not apply, and stamps that lead the clocks.

**Cost.** None. Other later edits of such a catalog, such as feeds and moves, are still given up, as in any recovery.

**Test.** `TwoHistoriesTest.aCatalogThatMadeATableAfterItWasGivenUpIsKept`, `alsoIfTheTableIsItsLastEntryAndSoIsNotAppliedAtAStart` and `aTableFromBeforeTheRecoveryStopsNobodyThoughTheStampsLeadTheClocks`.
