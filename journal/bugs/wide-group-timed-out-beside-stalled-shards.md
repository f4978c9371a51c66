# A wide group could not be shown while other shards had no majority

**Found by** a tester, in the fix that measures a group's lag in steps.

**How it showed.** With two of six nodes down, `group show`, `seek` and `drop` of 4,096 streams ended with `TIMED_OUT`.

**Cause.** Every step waited 3 s anew for the same shards.

**Fix.** One request waits once for each shard, and gives its later streams the same cause.

**Cost.** A shard that comes back during a request is shown only by the next.

**Test.** `StalledShardsLagTest`, which failed without the fix.
