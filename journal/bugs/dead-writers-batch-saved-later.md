# A dead writer's batch was saved behind its successor's

**Found by.** A tester, with Debezium. A review found the same for the library.

**How it showed.** Connect's node was cut off or paused, and Connect was killed and restarted. The node then saved the dead producer's batch, and
deleted rows came back for good.

**Cause.** Numbers order the batches of one writer only, and nothing limited how long a batch could wait in a node.

**Fix.** Each copy carries a deadline by the stopwatch of the leader's term (`Deadlines`, `Tenure`). The leader checks it where it decides the
order: when it drafts a block, or an intake's round. A frontend renews it only for a client that still waits. Deadlines in stamps or wall
time would not do, since one clock that leaps stalls the stamps.

**Why only a bound.** Take two runs. In one, A sends a write and dies, and B then writes the key. In the other, A lives and B is an unrelated client. Until
A's silence has lasted some time, every node has seen the same messages in both, and in the second A's write must be saved. So some write that is held
up for less than that time is saved in the first run too. Only a shared number would tell the runs apart. The bounds are in
[Late writes](../../docs/architecture.md#late-writes).

**Cost.** About 10 bytes in each batch and each answer, in protocol 5. One more round trip for a session's first batch after a change of leader, and for a batch that
waits over 0.5 s on its way. After a writer has failed some writes, its next ones to that shard wait up to 0.5 s.

**Test.** `LateWritesTest`: `aDeadWritersBatchThatWaitsInAProxyIsNotSavedBehindItsSuccessors`, and the cases with an idempotent producer.

**The longer bound of a slow link stays.** A build that never lengthens a copy's life saved nothing from such a writer in 60 s: neither in `aDeadWritersBatchIsNotSavedAfterItsSuccessorsThoughItsLinkWasSlow`, nor in
`aWriterWhoseBatchesTakeLongerThanTheirLifeStillGetsThrough`, with a delay of 0.3 s. By the argument above, the bound cannot be below the delay at which live writers are served. A lower cap than 32 s only moves that limit.
