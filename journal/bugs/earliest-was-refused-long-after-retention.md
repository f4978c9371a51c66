# Kafka's earliest was refused long after the removed changes' retention

**Found by** a tester (t4fix1/04), as a regression of [the refusal](earliest-was-silent-about-size.md). A size limit took all of a shard's files. After 2.5 retentions a start at `earliest` was still refused.

**Cause.** Only a file that lives to be old showed that earlier changes were past retention. Under a limit that trims steadily none does, so there a quiet table was refused for ever.

**Fix.** Each replica notes its shard's last stamp a hundred times in a retention, by its monotonic clock (`StampAges`). A stamp that it saw a retention ago causes no refusal.
Dates were rejected: clocks that jump forward would make the loss silent again.

**Restarts.** The notes were in memory, so after a restart of the shard's leader the refusal could last one retention from then. Under a size limit the leader now logs the ages
a hundred times in a retention, and each replica counts on from those by its own stopwatch. An age can only be too low: a restart of all replicas loses a hundredth of the retention, and the time for which they are down.

A file of each node, by its running clock, was the first plan, and was not built. It would need its own care on full disks, would not follow a shard that moves, and after a restore could describe another log.
The register has none of these problems. It costs a shard 100 entries of at most 2 KB in a retention, and none from one retention after its last write. The library's notice is unchanged, and can still name an old trim.

**Tests.** In `UnevenTrimsTest`, the two tests named `theRefusalEndsWithTheRetention…` fail without their fixes, and the two named `…DoNotEndTheRefusalEarly` guard the other side. The tester's script and its control both got 10 of 10 records with the first fix.
