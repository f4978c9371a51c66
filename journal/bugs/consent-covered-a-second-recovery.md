# One consent covered a second recovery

**Found by** a tester, by reading (t4ops). Reproduced in simulation only.

**How it showed.** A node that was started with `accept-recovery` rejoined one shard, and could not compare another, so its consent stayed open.
A second recovery left the first shard out again, and the node discarded a new acknowledged write without a stop.

**Cause.** A consent covered any comparison of the shard in which the cluster kept at least as much. That is always so for a replica that was copied anew.

**Fix.** It covers only a comparison with the same era of the cluster's shard.

**Cost.** If a shard is recovered again between a node's stop and the consent, the node stops once more. That was tried on real nodes.
It is no waste, since the second recovery may have lost what was salvaged.

**Left,** by reading: while its consent is open, a rejoined node follows a rival recovery that the cluster overrules, so that the cluster's era is the same.

**Test.** `ConsentTest.itCoversNoSecondRecoveryOfAShardWhileAnotherCannotBeCompared` failed without the fix.

**Still open: lost data.** A second reader reproduced what is left, in the simulation. The cluster misses the node's report of its stop, and so gives it a shard back while its consent is open. Cut off, the node is made a survivor and
acknowledges a write. A later recovery of the others' catalog overrules that, and the node deletes the write without a stop. If it first rejoins every shard, the write is kept.
`ConsentLimitsTest.aConsentCoversNoChangeOfALaterRecoveryThatIsOverruled` is expected to fail. No fix was tried. A shard's comparison could be used up by its first discard.
