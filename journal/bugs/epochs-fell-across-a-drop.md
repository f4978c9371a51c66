# Epochs fell across a drop, once the group had had a minimum

**Found by** a tester (`groups/04`).

**How it showed.** A worker of the new group got a lower epoch than the last of the old.

**Cause.** The minimum was deleted with the group.

**Fix.** The drop leaves the next epoch in a register (`DroppedEpochs`). One floor for a whole shard was rejected: any group could then push the others to the highest minimum that can be named.

**Cost.** A small register for each of a shard's last 256 such groups. Older ones are forgotten.

**Test.** `EpochsTest.raisedEpochsKeepRisingAcrossDrops`.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
