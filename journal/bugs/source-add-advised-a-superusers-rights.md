# Adding a source advised making its role a member of the superuser

**Found by.** An independent test.

**How it showed.** For tables that belonged to `postgres`, the only statement given was `GRANT postgres TO "braid"`. Problems came in one long line, and in several rounds.

**Cause.** The advice did not look at the owner's rights, and named only each table's first problem.

**Fix.** For such tables it gives the statements that publish them, in a publication that the source's role owns. All problems come at once, one to a line.

**Cost.** None.

**Test.** `SourceCheckTest.aSuperusersTablesAreFollowedWithoutItsRights`.
