# On slow links, each candidate deposed the last

**Found by** `WorkersErrorsTest`, which failed when [the second sync](../second-sync.md) changed its timing.

**How it showed.** With round trips of 0.44 s, a shard had no lasting leader for 3 s, and with 0.56 s once for 10 s.

**Cause.** A voter leaves a rival 0.1 s to win, and repeats its own trial within 0.3 s. The loser of a vote thus won a new trial among voters that had yet to hear from the winner, and raised the term.

**Fix.** `Patience`: a replica measures how long its first answer took. Once it has backed a rival, or voted, it does not stand for one and a half times that, and 1 s at most. It waits so once for each trial and each vote of a term.

**Cost.** None where a round trip is under 50 ms and the first trial is answered. Otherwise a rival that dies in the midst delays the election by that wait.

**Test.** `LongWayElectionTest` failed without the fix, at the longest of its four delays.
