# Values that had been given up vouched for a trim

**Found by** the simulation, with seed 1100681 and moves, on `836c1d63b`. A compacted partition began at offset 41, though its records were to stay for ever. Seventeen of them were lost.

**Cause.** The topic's earlier compaction had ended, and the catalog had given its values up. It was made compacted again 0.6 s later, with a short history. Its shards had not yet removed the old files, so a trim took the changes for flushed. Then the old files went too.

**Fix.** A table that keeps its values counts as wholly unflushed for as long as it lists files that were given up.

**Test.** `RenewedValuesTest` asks the trim's check itself, since a story with real trims did not hit the moment. With the fix the seed takes another path, and passes.
