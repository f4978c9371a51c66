# A node took in messages that were meant for another at its address

**Found by** a tester. A new node at a dead node's address never got its replicas, so `node remove` never ended. Two nodes that
returned at each other's addresses left the cluster down, with all three running.

**Cause.** A link could be used before the other side had greeted, and nothing in it named the receiver. The wrong node took the
sender's high sequence numbers for its own, and dropped all that was really meant for it as old.

**Fix.** A greeting names the node that was dialled, and any other refuses the link before it reads a message. The dialling side
checks the answer too. A link that opened before a node knew its cluster is checked again when it does.

**Cost.** One field in the greeting.

**Tests.** `IdentityTest.newNodeAtADeadNodesAddressTakesOverItsReplicas` and `twoNodesMayReturnAtEachOthersAddresses`.
