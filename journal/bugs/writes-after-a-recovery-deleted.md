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

**What is left.** Only clocks say that a change is later. If the old side's are behind by more than it ran on, its changes pass for given up, and are deleted. That is **open**.
Its logs look the same whether it wrote before the recovery or after, so only stopping every returning node would rule it out. The known issue is `KnownIssuesTest.aWriteOfGivenUpNodesIsKeptThoughTheirClocksAreBehind`, which passes with right clocks.

**Cost.** If its stamps were ahead of the survivor's clock, a returning node stops though it has nothing new, and needs `accept-recovery`. The simulation's
operator gives that only in runs with such clocks.

**Tests.** `TwoHistoriesTest`: `nodesThatTookWritesAfterTheyWereGivenUpStopAndKeepThem` and `theSurvivorOfAnEarlierRecoveryYieldsToALaterOneThatDidNotKnowOfIt`.
