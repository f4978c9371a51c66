# A cut-off node called a needed node safe to stop

**Found by** a tester of the operator's tools. A spare had taken the place of a node that only clients still reached. That node approved the spare's stop, and writes failed.

**Cause.** Status went by the asked node's copy of the catalog, in which the spare held nothing.

**Fix.** If the catalog's leader has not confirmed the copy, no node is safe to stop. One with no other reason is listed as needed by the catalog.

**Cost.** While the catalog has no leader, `safe-to-stop` refuses even nodes of healthy replica sets.

**Test.** `NodesTest.aCutOffNodeDoesNotVouchForASpareThatHasTakenItsPlace`.
