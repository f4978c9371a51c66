# A node stopped before it had compared all its shards

**Found by** seed 9002331 of the simulation, which left a folder that the salvage refused.

**Cause.** A stop takes up to two seconds, and meanwhile the node's copy of the catalog got and saved a second shard's recovery.

**Fix.** The node checks again just before it exits, and runs on until it has compared that shard too. Freezing the copy would have made the operator salvage and consent twice.

**Cost.** None.

**Test.** `RecoveryWhileStoppingTest`.
