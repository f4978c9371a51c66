# A node was called safe to stop while another was gigabytes behind

**Found by** a tester. One disk of three was full while 2 GB were written. As soon as it had room, `node safe-to-stop` approved another node,
though the first had 68 of 1,492 MB. After the stop a write waited 11 s for the copy, and status said `available` throughout.

**Cause.** Status counted every follower that was trusted and reachable. A full one stays both.

**Fix.** A leader reports a follower as behind if it lacks what was committed 2 s ago, by more than one append (1 MiB) or by entries that the
leader no longer has. Such a copy counts for neither `safe_to_stop`, `available` nor `healthy`. Elections and handovers do not use this.
The follower's own `inTouch` would not do: it can also be false for one that steadily trails a busy leader by a little.

On real nodes the answer then came at 1,495 of 1,495 MB, and the write took 0.1 s. At 110 MB/s on five cores, all 150 answers called every node safe.
With 15 busy loops beside that, 98 of 100 did. In the other two, one node was out of reach.

**Cost.** One field at the end of `FollowerView`. A leader of an earlier release does not send it, so its followers are judged as before.

**Test.** `SafeToStopTest.aNodeWhoseDiskWasFullCountsOnlyOnceItHasCaughtUp` and `shardsThatWaitForACopyToCatchUpAreNotAvailable`.
`aCopyThatTrailsABusyLeaderStillCounts` guards the yes.
