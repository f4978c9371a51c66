# A resend was dropped if the shard that lost it had moved

**Found by** an independent test.

**How it showed.** A shard was moved, and the ended one then lost ten changes in a forced recovery. The named writer sent its source again, and was told that all were saved.

**Cause.** A successor inherits marks, which do not go back with the ended shard's changes.

**Fix.** The first opening after a loss compares each recovered, ended shard's marks with its successors'. The home shard keeps the difference as a gap, and a change in it gets `NOT_FOUND` until the loss is accepted. See [the lives of names](../lives-of-names.md).

**Cost.** The changes are not saved again, since later ones of their keys may have followed. A library of 0.7.0 cannot open a name that has a gap.

**Test.** `NamesAfterLossesTest.whatAShardLostAfterItsMoveIsRefusedUntilTheLossIsAccepted`.
