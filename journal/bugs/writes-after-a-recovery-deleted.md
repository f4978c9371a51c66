# Nodes that a recovery had given up took writes, and then deleted them

**Found by.** A tester.

**How it showed.** Three of six nodes were stopped, and the others were recovered. Then those stopped, the first three came back, were recovered in turn, and
acknowledged 200 writes. When all met, the first three discarded half of those within 1.2 s, and only then stopped with a message that said their history was kept.

**Cause.** The first recovery had given up their replicas by name, which counted for whatever those would ever hold. The second recovery left their catalog as it
was, so the other catalog won.

**Fix.** An operator gives up only what a replica has at that time. One with a change that is later than the recovery stops its node with `CONFLICT`, and a
node with such a replica discards none of its others. That also keeps the writes of [a majority that was cut off](cut-off-majority-during-a-recovery.md).
The message no longer names nodes of its own side as holders of the other history.

A replica with fewer voters also stopped its node needlessly if the other history was between two leaders just then. The voters are now read from any log of that history.

Only clocks say that a change is later, and the changes of an old side whose clocks were behind still passed for given up. Now a node reads the survivor's
clock before it discards anything, and adds its lag to the time of a change that is past the safe point (`ClockLag`). It saves the lag in the file `clock-lag`: otherwise an
operator who sets the clock right and starts the stopped node would delete the writes.

**What is left.** If the wrong clock, on either side, is set right between the write and the meeting, no lag shows and the write is deleted. That is **open**.
The logs and clocks are then the same as if the old side had written before the recovery, so only stopping every node that returns with a lost change would rule it out. The known issue is
`KnownIssuesTest.aWriteOfGivenUpNodesIsKeptThoughAWrongClockIsSetRightBeforeTheyMeet`.

**Cost.** If its stamps were ahead of the survivor's clock, or its clock has fallen behind since its last change, a returning node stops though it has nothing new, and needs `accept-recovery`. The simulation's
operator gives that only in runs with such clocks. The second stop cannot be spared. Take a node that returns an hour behind, with a lost change dated a minute before the recovery.
Either its clock was wrong already, and the change is 59 minutes later than the recovery, or it went wrong afterwards. Dates, terms and clocks can be the same in both, and the log marks only its
last cold start, which is the return.

**Tests.** `TwoHistoriesTest`: `nodesThatTookWritesAfterTheyWereGivenUpStopAndKeepThem`, `theyKeepThemThoughTheirClocksAreBehindAndOnceTheseAreSetRight`,
`aClockThatIsBehindStopsNoNodeWhoseLostChangesAreOlderThanTheRecovery`, `norOneWhoseChangesAreAllBeforeTheSafePoint` and `theSurvivorOfAnEarlierRecoveryYieldsToALaterOneThatDidNotKnowOfIt`.
