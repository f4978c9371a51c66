# A leader gave up its only useful follower

**Found by** a tester. One disk was full or hung, and another node was paused for 7 s. No write was saved again until the first disk worked,
though two sound nodes were up.

**Cause.** The leader marked the paused voter absent if the other was trusted and reachable. That step is in force at once, so every commit then
needed the stuck disk, and the voter could be taken back only after the step had committed.

**Fix.** The leader first appends an empty entry, and takes the step only once that has committed, which takes both remaining disks. A follower that is
far behind is covered too. The step and its rules are the same, so the model is unchanged.

**Cost.** One more entry, and a voter becomes absent half a second later.

**What is left.** A disk that sticks within that half second, or later while the voter is absent, still stops the shard until it works.

**Test.** `StuckVoterTest.serviceReturnsWithTheOtherFollowerAfterALongPause`.
