# A seek or a drop got CONFLICT just after a worker had left

**Found by** `SteppingOverTest`, which failed now and then. On 0.6.0, `tail --group --join --limit 1` followed by a seek over HTTP failed 1 time in 100 on a busy machine.

**A wrong guess** was that a Kafka member's leave had not been stored yet. But a leave is answered only once it is, and 1,200 seeks just after kcat's exit all succeeded.

**Cause.** A worker that leaves with a batch in hand leaves abandoned work. At its next tick the coordinator notes in the group's record where that work ends.
A seek whose ticket came before that write took it for a rival's change.

**Fix.** A ticket is void only if the group has changed in more than those notes (`GroupRegister.isUnchangedSince`). Late copies of a request are still shut out by their pass.

**Cost.** One comparison of records for each write of a group.

**Test.** `LateGroupRequestsTest.aGroupCanBeMovedOrDroppedJustAfterAWorkerHasLeftWithABatchInHand`.
