# A write was acknowledged after a recovery had given up a part of it

**Found by.** A review of the audit's excuses.

**How it showed.** A request spanned two shards. One saved its part and then lost two disks, while the other was down. The first was recovered by force, the
second came back, and the client got 200 for changes that were gone.

**Cause.** The answer waited for the last part, and took the earlier ones for granted.

**Fix.** A frontend notes how many recoveries its node knew of when the first part was saved (`Assurance`). If there are more when the answer is about to leave, it
gives a retryable refusal. A numbered writer's retry then gets the shard's verdict.

**What is left.** An answer that leaves before the node has heard of any recovery is given, and the recovery then loses an acknowledged write, as it says it may.
An idempotent producer's intake likewise answers between two commands, and tells the producer at its next batch. So the audit keeps its allowance.

**Cost.** A request that spans any recovery may be refused though nothing of it was lost.

**Test.** `LateWritesTest`: `aWriteIsNotAcknowledgedAfterARecoveryHasGivenUpAPartOfIt`.
