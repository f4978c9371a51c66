# Writers of large values ended nodes

**Found by** pushing real nodes of 256 MB. Six named writers sent values of 8 MiB side by side, and a node ended with `OutOfMemoryError` within seconds.

**Cause.** The gate lets in one batch of each account however large, and forgets one that takes over 0.4 s. Nothing counted the copies that a leader makes. The heap dump had two more:
a named writer's mark made each entry outgrow its array, which then doubled to 16 MiB, and the steps of a checkpoint kept their last entry alive.

**Fix.** A batch above 2 MiB reserves three times its size at the gate, until it is answered. It is also refused while such entries of any replica on the node wait for history. One always fits. See [the design](../outsize-pages.md#writes-and-snapshots).

**Cost.** A refused batch is sent again after 0.1 to 0.5 s, and writers are not served in order. A leader of 256 MB takes one such batch at a time. Smaller batches pay one comparison.

**Tests.** `OutsizeWritersTest`, and `WriteGateTest.anOutsizeBatchKeepsItsRoomUntilItIsAnsweredHoweverSlowItIs`.
