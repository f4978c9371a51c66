# An added node that was paused through a restore did not join again

**Found by** a tester. The node was added and drained after the backup. It took the restored catalog, but stayed no member and was never ready.

**Cause.** `Joiner` asked again only in a new epoch, and a restore begins a branch.

**Fix.** It also asks in a new branch, unless the node was removed.

**Tests.** `AddedNodeTest.aDrainedOneJoinsAgain`.
