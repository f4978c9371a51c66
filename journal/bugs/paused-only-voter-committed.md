# A paused only voter acknowledged writes after it was given up

**Found by** reading, and then shown in the simulation. The survivor of a forced recovery was paused, and the cluster was recovered from another node. When it woke, it acknowledged writes that the feed lacked.

**Cause.** After a pause a node dropped Raft's messages until it had [asked around](../asking-around.md). An only voter commits without any message.

**Fix.** No replica is flushed until the answers are in, so nothing commits. A round of asking that began over 2 s ago is no longer shared, since it may be from before the pause. That part has no test.

**Cost.** After a pause of 2 s, an only voter's writes wait for a round trip, or about 1 s if a node is silent.

**Test.** `SlowSurvivorTest.norDoesAnOnlyVoterThatWasPaused` failed without the fix.
