# A bug in Raft under a request let the node go on

**Found by** a review of the request boundary.

**How it showed.** By reading: an exception in `Replicas.command` or `forceRecover` was answered with `INTERNAL`, and left a replica half changed.

**Cause.** Only a proposal turned an exception into a stop.

**Fix.** Commands, recoveries and checkpoints go through `HostedReplica.drive`, as proposals do.

**Cost.** None.

**Test.** `BugUnderARequestTest`, which fails without the stop.

**Left.** An entry that fails to apply still ends each of its replicas' nodes, at every start. None is known, and the fuzzing of stored values found none. Setting one replica aside was not tried.
