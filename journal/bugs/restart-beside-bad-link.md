# One bad link and one restart stopped shards

**Found by** a tester. Nodes 0 and 2 could not reach each other, and node 1 restarted under load. Shards then had no leader until the link healed,
though all three nodes were up. Nothing was lost.

**Cause.** While node 1 is away, a leader appends entries that only it has. It then has the best log, but reaches only an untrusted voter. Node 1
reaches everyone and could win unanimously, but has the shorter log, and becomes trusted only from a leader.

**Fix.** Inquiries, canvasses and their answers go through the other members to a node that is out of reach (`Detour`). The old leader wins with the far
node's vote, and brings node 1 up to date. A candidate must still reach a majority itself. No rule of voting changes, and the model never knew which way a message goes.
A detour is refused while two processes of its origin are known and neither is replaced, since the direct link is what would have decided between them.

| Other way | Why not |
| --- | --- |
| The old leader votes for the shorter log | Unsafe. Its extra entries may have been committed with an ack that node 1's disk has lost. |
| Node 1 copies the best log before it stands | It needs appends and checkpoints from a node that does not lead, and does nothing for a restart of node 0 or 2. |

**Cost.** One new message. A replica without a leader sends a few of them a second while a member is out of reach.

**Test.** `BadLinkTest`.
