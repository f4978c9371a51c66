# Status said healthy while shards had one copy

**Found by** a tester, after a forced recovery. A script that waited for `healthy` went on, the survivor was lost next, and 81 of 150 changes with it. The same showed
while a cluster grew from one node, and in a drain.

**Cause.** Status compared each shard with its place in the catalog. Only a few shards get a new place at once, so between two rounds all were in place.

**Fix.** It is also a problem if a shard has fewer than three replicas and there are nodes for more, or has one on a draining node.

**Cost.** None. Who waits for `healthy` waits until the copies are made.

**Test.** `HealthTest`.
