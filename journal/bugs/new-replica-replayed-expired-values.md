# A new replica of a quiet shard got erased values back, and began their retention anew

**Found by** independent tests of retention (the known issues erased-values-return-on-a-new-node and moved-quiet-shard-lives-twice).

**Cause.** A leader keeps some log from before its checkpoint in memory. A quiet shard's whole life fits in that, so an empty replica
replayed it: expired values entered its journal, and it ended every history file anew.

**Fix.** A follower that shares no entry with its leader gets the checkpoint, if there is one. Its files then come with their ages.

**Tests.** `ErasureTest.aNewReplicaGetsNoErasedValue` and `aQuietShardThatMovesKeepsItsAge`, both seen to fail without the fix.

**Cost.** None to speak of. A follower that returns with part of the log still replays the rest, which the manual's table of erasure covers.
