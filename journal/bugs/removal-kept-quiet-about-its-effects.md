# `node remove` did not say all that it had done

**Found by** a tester, on real nodes (t4ops/x-dead-host, x-upgrade).

- A removal that was refused for a salvage left the node drained. The refusal now says so, and how to undo it.
- `--force` retired an id that never existed. It still does, since after a restore the catalog cannot tell that from a node that joined after the backup. The command now says so.
- The manual said to remove a dead host and then add one, which three nodes refuse. The order is turned round.

**Test.** `AfterARecoveryTest.aNodeThatKeepsUnsalvagedChangesIsNotRemoved`, and `AdminCommandsTest`.
