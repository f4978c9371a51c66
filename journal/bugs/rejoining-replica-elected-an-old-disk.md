# A replica that joined again elected an old disk, and committed entries were lost

**Found by** a review, while tracing [a fuzz run that had lost an entry](../replication-layer.md#the-run-that-was-not-traced). It was shown on the replication
layer in simulation, and not on real processes. No fuzz run has reached it.

**How it showed.** A and B were a shard's only present voters. B left, its disk was emptied, and later it was made anew to join again. A then returned
on a disk from the time of the two, and both were cut from the real voters. They elected A unanimously, and replaced committed entries.

**Cause.** B had lost the tombstone that would have told it better. It waited for the voters that its maker named only while its log was empty and no answer was trusted.
A third voter that had been cut off all along gave a trusted answer. Or B had copied a checkpoint from that earlier time, and restarted.

**Fix.** Until it has been trusted once, a replica that was made to join believes no log that calls it a voter, its own included. It first hears all the voters
that its maker named, or a trusted majority of them. The wait also ends when the catalog names it as a voter, which it does before any promotion.

**Cost.** A voter that returns on a disk from when it was still joining may wait for its node's copy of the catalog.

**Test.** `RejoiningReplicaTest`. Its two cases without a tombstone whose names begin with `nor` lose an entry without the fix. 15,000 fuzz runs pass with it.
