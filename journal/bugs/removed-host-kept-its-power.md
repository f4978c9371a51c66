# A removed node's certificate kept a node's powers

**Found by** a review of the manual.

**How it showed.** By reading: whoever had a retired host's folder could greet as any node, for ten years.

**Cause.** Nodes asked only whether the authority had signed a certificate.

**Fix.** Each node records the hash of its certificate's key in the catalog. A second after a node hears of a removal, it refuses the removed node's last eight certificates, unless one is a member's present one. A refusal that comes before a greeting no longer stops the node that dialled.

**Cost.** A removed node stops by itself. Its host needs a new certificate to run another node, or to compare left-out logs. Up to 600 bytes of catalog for each node that there ever was.

**Test.** `RemovedHostTest`, on real processes; one pass. Its first draft failed twice: it removed the node in the half second before a poll would have recorded its new certificate. A node now records it as soon as it sees that it is a member.

**Left.** A node that never ran this release has no record. A certificate that all nodes share never ends. A node that has no catalog yet, or has not heard of the removal, still trusts it, and a restore undoes a removal.
