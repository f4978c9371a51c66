# The simulation's rival writers took a documented refusal for a failure

**Found by** the simulation, with seed 7720012. The fault was the checker's, and the product is unchanged.

**How it showed.** "A named writer was refused: NOT_FOUND". Shard 1 had moved, and was then recovered from a replica that lacked its last changes, while its successor kept the mark that covers them.

**Cause.** The manual says that such a change gets `NOT_FOUND`, and that the program accepts the loss and sends again. The programs of `DroppedNames` did that, but those of `RivalWriters` had never learned it.

**Fix.** They now accept the loss, with the library and over HTTP. Only that one message is allowed, and only in a run with both moves and a loss. Every delivery is still checked by its sequence number. The checker does not hold the named positions against what was really lost.

The seed passes with this change alone, on the build that it failed on. Six programs then accepted at once and outbid each other for 5 s, until they got `BUSY`. No writer was refused after an acceptance had succeeded.

**Test.** The seeded runs. `NamesAfterLossesTest.whatAShardLostAfterItsMoveIsRefusedUntilTheLossIsAccepted` has the product's side.

**A second reader** found the check weaker than before in one respect. In a run with both moves and a loss, a needless refusal with that message now passes, and so do the changes that its acceptance gives up, since their sequence numbers were inherited. Other runs, other refusals, and the checks of repeats and order are as they were.
