# When all disks were slow, leaders handed over without end

**Found by** `IntakeOutagesTest`, when another fix changed its timing. With syncs of up to 3 s on all three disks, a shard had 60 elections in five minutes, and was often without a leader.

**Cause.** A leader hands over once a sync has taken 1 s, and did not ask whether its successor's disk was any better.

**Fix.** Nodes tell their peers whether a sync took that long in the last 30 s. A leader whose disk is merely slow passes such a node over. A full disk, hung history files or a sync of 5 s still hand over to any.
Only the choice of a successor changes, which the model leaves free.

**Cost.** One byte in each message between replicas. If both followers were slow lately, a leader whose disk hangs hands over after 6 s, not 1 s. They commit meanwhile.

**Test.** `LeadershipTest.leadershipDoesNotGoRoundAmongDisksThatAreAllSlow` failed without the fix.
