# A returning node's clock lag was lost, kept too long, missed, or counted needlessly

**Found by.** A tester, in the fix for [deleted late writes](writes-after-a-recovery-deleted.md). The simulation shows a further case of the first.

| How it showed | Cause | State |
| --- | --- | --- |
| Given-up nodes with slow clocks met the survivor with full disks, and stopped. With room and right clocks, they discarded 100 acknowledged writes. | The file `clock-lag` was left empty. That counted only for a node that knew at its start that it was left out, and the catalog had not been saved either. | Fixed, if the empty file can be made |
| A node that had once returned an hour behind stopped at a later recovery, when it was 2 s behind. | The greatest lag ever seen counted, and only `accept-recovery` deleted it. | Fixed |
| Given-up nodes discarded 100 acknowledged writes, since the survivor, an hour ahead, was down when they met its cluster. | The shard's other nodes stand in for the survivor, but only its clock has dated the recovery. | **Open** |
| After a power cut and a recovery that kept all 200 changes, two nodes returned an hour behind and stopped with `CONFLICT`. Before that fix they rejoined. | The lag is added to changes past the safe point, which after a crash can lie before an idle shard's last write. | **Open** |

**Fix.** A damaged or empty file stands for any lag at any recovery. A node forgets the lag and deletes the file once it has discarded a replica and no other is left out or being recovered.

**Cost.** A node with an empty file stops for any change past the safe point, however small its lag was.

**What is left.** There was no time to try these:

- Make the file in advance, for a disk that has no room even for an empty one.
- Wait for a survivor that is still a member, or record its clock's offset with the recovery.
- Add no lag if the kept log contains the node's last change.

**Tests.** `TwoHistoriesTest`: `alsoIfTheirDisksHadNoRoomForTheLag` and `aNodeThatHasRejoinedDoesNotCountItsOldLagAtTheNextRecovery`. The open cases are in `KnownIssuesTest`:
`aWriteOfGivenUpNodesIsKeptThoughTheirDisksHadNoRoomForAnEmptyFile`, `aWriteOfGivenUpNodesIsKeptThoughTheSurvivorIsDownWhenTheyMeetItsCluster` and `nodesThatLostNothingRejoinThoughTheirClocksAreBehind`.
