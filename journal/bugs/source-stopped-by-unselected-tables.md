# Tables that a source did not select stopped it

**Found by.** An independent test.

**How it showed.** With 5,000 other tables of 50 columns, the source failed every 2 s and vouched for no later time.

**Cause.** A survey fetched every table's columns in one answer, which passed the limit of 32 MiB.

**Fix.** It lists the names first, and fetches the selected tables' definitions in pages, all in one snapshot.

**Cost.** None.

**Test.** `OneTablesTroubleTest.aCatalogThatIsTooLargeForOneAnswerIsReadInPages`.
