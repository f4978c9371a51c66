# `node remove` said to delete the only copy of acknowledged writes

**Found by** a tester of the operator's tools. A node had stopped to keep ten writes. Its removal succeeded, ended the alarm, and said to delete the folder.

**Cause.** The removal did not look at the nodes that await consent.

**Fix.** The catalog's leader refuses it, unless `--force` is given. Of any other node that is down nobody knows what it has, and
dead nodes must stay removable. So the command then says to salvage first if the node has missed a recovery.

**Cost.** A refused `node remove` has drained the node already.

**Test.** `AfterARecoveryTest.aNodeThatKeepsUnsalvagedChangesIsNotRemoved`.
