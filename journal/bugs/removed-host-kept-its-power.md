# A removed node's certificate kept a node's powers

**Found by** a review of the manual.

**How it showed.** By reading: whoever had a retired host's folder could greet as any node, for ten years.

**Cause.** Nodes asked only whether the authority had signed a certificate.

**Fix.** Each node records the hash of its certificate's key in the catalog. A second after a node hears of a removal, it refuses the removed node's last eight certificates, unless one is a member's present one. A refusal that comes before a greeting no longer stops the node that dialled.

**Cost.** A removed node stops by itself. Its host needs a new certificate to run another node, or to compare left-out logs. Up to 600 bytes of catalog for each node that there ever was.

**Test.** `RemovedHostTest`, on real processes; one pass. Its first draft failed twice: it removed the node in the half second before a poll would have recorded its new certificate. A node now records it as soon as it sees that it is a member.

**Left.** A node that never ran this release has no record. A certificate that all nodes share never ends. A node that has no catalog yet, or has not heard of the removal, still trusts it, and a restore undoes a removal.

## Before a restore is on record

Unknown certificates waited only once the catalog had recorded the restore, so a removed host that dialled earlier got the catalog. A node knows at its start that its folder is a copy. Until it has joined, it now refuses a stranger that dials in.

| Option | Verdict |
| --- | --- |
| Refuse unknown certificates on all links | Not built. One node on an old copy could never join peers that have renewed theirs, and a restore could lack a vote. |
| Do so at every start | Not built. A cold start would wait for a node that has a new address and a new certificate. |
| **Only from a copy, only when dialled, and not a certificate that has answered at a member's address** | Chosen. |

A node whose own certificate is new still judges none, which is now a limit. To tell its peers from a removed host it would have to dial them first, and they refuse it before they greet.
