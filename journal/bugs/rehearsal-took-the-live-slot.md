# A rehearsed restore took the live source's slot

**Found by** an independent test.

**How it showed.** In a restored copy of a live cluster, the doctor advised `braid source repair`. That ended the live source's connections and replaced its slot, and the live cluster lost the changes in between.

**Cause.** A repair or a drop ends every connection of a lower epoch, whatever its history.

**Fix.** After a restore or a recovery a source reads no slot, so any reader is another cluster's. A repair or a drop is then refused while the slot is read. The request is refused, not the run's attempt, which would succeed at the live source's next reconnect.

**Cost.** Such a repair needs the database, and takes 0.7 s more. A dead node's connection delays it until the server ends that. A live source that is paused or down has no reader to show.

**Test.** `SourceOwnershipTest.aRestoredClusterLeavesASlotThatAnotherReads`.
