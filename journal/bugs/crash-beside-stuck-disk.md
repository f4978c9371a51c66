# Beside a full or hung disk, a leader's crash stopped its shards

**Found by** a tester. One disk was full or hung. A leader crashed and came back, and its shards had no leader until that disk worked, with two sound
nodes up. Status and `/ready` did not see a disk that hung.

**Cause.** The restarted replica is untrusted, so an election needed the stuck one's vote, which waited for its term to be saved.

**Fix.** A stuck replica votes at once, marked as unsaved, and compares only the entries that it has saved. Such a vote counts only in a unanimous election in which
a majority has saved the term. If the voter then restarts and forgets the term, it hears both others before it votes again, and at most one of them has lost data.
A sync that has taken 2.5 s makes a node unready, is named by status, and counts for neither `available` nor `safe-to-stop`.

**The model** gained a disk that sticks: it keeps terms only in memory, forgets them at a restart, and saves old entries late. With one such disk no promise broke in
`ALL_IN` 3 3 2 2, 3 2 2 3, 3 3 3 1 and 3 2 3 2, `ONE_OUT` 3 3 3 1 and 3 2 2 3, `FOUR_VOTERS` 4 2 2 1 or `FORKED` 4 3 2 1, of 28 to 124 million states. Leaving out
either condition gives two leaders in a term. The model checks that service returns only once the disk works; the tests below check it without.

**Cost.** One field in a vote.

**What is left.** A stuck disk that alone has the newest entries has [its own entry](stuck-disk-had-the-newest-entries.md). A hung disk shows only once something is written to it.

**Tests.** `StuckVoterTest`, `ModelTest`, and `SafeToStopTest.aHungDiskIsNamedAndBothOtherNodesAreNeeded`.
