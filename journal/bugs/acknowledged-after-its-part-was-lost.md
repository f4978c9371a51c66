# A write was acknowledged after a recovery had given up a part of it

**Found by.** A review of the audit's excuses.

**How it showed.** A request spanned two shards. One saved its part and then lost two disks, while the other was down. The first was recovered by force, the
second came back, and the client got 200 for changes that were gone.

**Cause.** The answer waited for the last part, and took the earlier ones for granted.

**Fix.** A frontend notes how many recoveries its node knew of when the first part was saved (`Assurance`). If there are more when the answer is about to leave, it
gives a retryable refusal. A numbered writer's retry then gets the shard's verdict.

That node may have been paused or cut off, and not have heard. So a write that has taken over a second is acknowledged only after each of its shards has
committed another entry, under a leader that knows of no more recoveries (`Confirmations`). An intake does the same, also for a retry that it would answer
from a producer's mark, and it answers nothing once it knows of a loss. A quicker write needs no check, since no shard is lost and recovered within a second.

An answer can still be slow on its way to the client. It was true when it was given.

**Cost.** A request that spans any recovery may be refused though nothing of it was lost. A slow write or an idempotent retry waits for one more entry in each
of its shards, which all that wait together share.

**Tests.** `LateWritesTest`: `aWriteIsNotAcknowledgedAfterARecoveryHasGivenUpAPartOfIt` and `norIsItAcknowledgedByANodeThatHasNotHeardOfTheRecovery`.
`LostBatchesTest.aRetryIsNotCalledSavedByAnIntakeThatHasNotHeardOfItsLoss`.
