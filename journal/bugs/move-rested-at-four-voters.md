# A move rested at four voters, and survived neither a zone's loss nor a death and a restart

**Found by** an independent test of the core.

**How it showed.** Three nodes were added, and one finished its copy long before the others. The loss of one zone, or a death and a later restart, then stopped the shard.

**Cause.** Each newcomer became a voter once it had caught up, but no voter left until all had. Two of the four shared a zone, and only one of three can be marked absent.

**Fix.** While three voters are present, none joins until all newcomers have caught up. The steps then follow within moments.

**Cost.** A move waits for its slowest newcomer, as it did.

**Test.** `RepairTest.aMoveThatWaitsForOneNewcomerStillOutlivesADeathAndARestart`.

**Left.** A newcomer that dies within those moments holds the shard at four or five voters until it is replaced.
