# A file that was copied while a replica was down lived for twice the retention

**Found by** a review of the manual.

**How it showed.** One replica was down, and another was rebuilt. Its copies counted as new, and the leader needs a majority to call a file
old, so nothing was trimmed for a whole retention.

**Cause.** A copy took its age only from two replicas, so that a wrong wall clock could not spread. Ages no longer come from wall clocks.

**Fix.** A copy is as old as the replicas that answer agree. The one that it comes from always does.

**Cost.** An age that an earlier release noted by a wrong clock can spread to one copy, if the third replica is down then.

**Test.** `CopiedAgeTest.norDoesRebuildingOneWhileAnotherIsDown`.
