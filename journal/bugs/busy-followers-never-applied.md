# Followers with many empty entries applied none, so expired changes stayed

**Found by** `MovingTest.aHandOffIsPassedAfterTheGiversChangesHaveExpired`, which opens a reader every 50 ms.

**How it showed.** A change with a retention of 10 s could still be read after a minute. Only the leader had ended its file, and a trim needs a majority.

**Cause.** A busy follower applies its entries every 200 ms, or once they are large. `ApplyDelay` said "now" only once in a period.
`Applier.hasWork` took that answer, and `applyAll` was then told to wait. Empty entries never grow large.

**Fix.** What is committed at the end of a period stays due until it is applied.

**Cost.** Such a follower applies five times a second, as was meant. This was not measured.
