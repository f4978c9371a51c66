# A voter that returned in a flood stayed absent

**Found by** an independent test of consensus.

**Cause.** It had to come within 1 MiB of the log's end.

**Fix.** It is taken back once it is trusted. Learners still have to come that near.

**Cost.** If another node then fails, writes wait until it has caught up.

**Test.** `AbsentVoterTest.itIsTakenBackThoughAFloodKeepsItFromTheEndOfTheLog`.

The script passed three times, and its control once.
