# A start at `earliest` expired at once if a leader changed

**Found by** a review.

**How it showed.** A new group under a size limit got `CURSOR_EXPIRED` within its first 5 s, after one node was stopped.

**Cause.** Only the leader knew that it had promised to hold its trims back.

**Fix.** The leader tells the other replicas of each promise. A node that starts with history assumes one.

**Cost.** A message to each follower for each start at `earliest`. A node that leads at once after a restart trims 5 s later.

**Test.** `EarliestTest.norIsOneWhoseShardsChangeTheirLeaders`.
