# One renewed certificate kept a whole cluster from starting

**Found by** an independent test on real processes.

**How it showed.** After any past restore, the host waited for `node admit`, which needs the catalog, which needed that host.

**Cause.** Unknown certificates were turned away before any election.

**Fix.** Once a node has been without the catalog for 10 s, it takes a host that answers at a member's address, as a restore does. That host then declares its certificate. A file by which an operator admits a hash was rejected, since it needs a step on each node in an outage.

**Cost.** Such a start takes 10 s longer. Whoever has both a removed host's key and a member's address gets in while the catalog is down.

**Test.** `ForgottenRemovalTest.aClusterWhoseHostsMustBeAdmittedStartsThoughOneWasRenewedWhileAllWereStopped`.
