# Shards were moved to a node that had stopped for consent

**Found by** a tester, as a lead.

**Cause.** Such a node is up for a moment at each start, and the planner took any node that was up. The copy then had to be given up.

**Fix.** A node that the catalog lists as waiting for consent takes no replica.

**Cost.** One that returns on an empty folder takes replicas up to 10 s later.

**Test.** `ConsentTest.noShardIsMovedToANodeThatIsListedAsWaitingForOne` failed without the fix. It lists a running node, and does not go through a recovery.
