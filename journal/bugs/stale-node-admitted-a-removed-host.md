# A node that had missed a removal gave the removed host the catalog

**Found by** an independent test on real processes.

**How it showed.** The host came with an empty folder and a new id, while that node ran alone.

**Cause.** A node's link was judged by the copy of the catalog, however old.

**Fix.** Without the lease, a node refuses a caller that is no member and shows a member's certificate. Refusing all who are no members was rejected: a stale voter must hear the voters that were added since. Under its old id the host cannot be told from the member, which is now a limit with a test.

**Cost.** A new node that shares another host's certificate waits for the catalog.

**Test.** `ForgottenRemovalTest.aNodeThatHasMissedARemovalGivesTheHostNoCatalogUnderAnotherId`.
