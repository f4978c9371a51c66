# A group whose record went back skipped changes, with no error

**Found by** the tester of the core, on six real nodes, and on 0.6.0 too (its finds 02, 03 and 04).

**How it showed.** A forced recovery of the groups' shard spared the feed's shards.

| Lost | Result |
| --- | --- |
| A seek to `earliest`, or a drop and a new start | The group went on from its old checkpoint: 15 of 301 changes. |
| A group that starts at an age | It was made anew, with the age counted from then. |
| A group at `latest`, whose feed's leader had a slow clock | It was made anew at the end, since all of the feed's stamps were below the safe point. |

**Cause.** `StopRule` passed over a loss that spared the feed, on the guess that an older record only repeats changes. And the start of a lost group
took no account of ages, and compared stamps of two shards that nothing had put in order.

**Fix.** A loss in a group's own shard stops it, wherever its feed lies. Kafka groups had that rule already, so their special case is gone. Three additions
keep a resumed group from skipping, and cover groups with their own cursors, which never stop:

- A lost group's age counts back from the safe point.
- The request that makes a group is answered once the feed's shards have closed the stamp of that entry. Any safe point that loses the group is then below all later writes.
- A grant says whether the record may have gone back. A worker with its own cursors then gets `CURSOR_UNSAFE` for a stream without one, if it asks for an earlier start than the group's.

| Not chosen, by reasoning | Why |
| --- | --- |
| Tell only a running worker that is ahead of the register | HTTP workers and restarted ones have no such evidence. |
| Start every lost group at the oldest change | Every new group at `latest` would replay the feed until `accept-new`. |
| Start a stream without a cursor at the worker's earlier start | If only the program's setting has changed, old changes could overwrite newer ones of a partition that has moved. |

**Test.** `GroupSetbacks` in the simulation loses seeks, drops and groups at random, under wrong clocks. A group must get all that it is owed, also once it is resumed.
15 of the 20 seeds of `GroupSetbacksTest` failed without the fix, 2 without the check of the grant, and 1 without the closing. The three scripts now get `CURSOR_UNSAFE`.

**Cost.** Groups of a recovered shard need `group resume` though their feed lost nothing, as do new ones there until `accept-new`. That also holds, once, after an upgrade,
for a recovery by 0.6.0. Making a group takes up to one more entry in each shard of its feed, and needs them all, also for `Start.afterStamp` of a past stamp.
Under wrong clocks, a worker with its own cursors and an age can get its error although no drop was lost.

**What remains.** Nothing can know of a lost seek, so the error and the commands ask the operator to repeat it.

**Later.** The check of the grant was [replaced](lost-drop-changed-a-start.md). Its needless error for an age could not be removed: `NewGroupsTest.aWorkerWithAnAgeIsToldOfALostDrop` makes a group anew with the same age
through a slow node, so that it begins earlier, and loses it. The survivor holds the same as if nothing was lost. A build that did not doubt an age gave no error there.

**Open.** If a shard fails between a group's making and the closing of its feed's shards, the next join finds the group and closes nothing. If a recovery then loses the group, under a
slow clock, it can start too late once it is resumed. It does get its error first. A fix needs a stored mark, for which there was no time.

A second reader reproduced that in the simulation, with the feed's leader a minute behind. If the first join succeeds, nothing is skipped.
`NewGroupsTest.aLostGroupSkipsNothingUnderASlowClockThoughItsFirstJoinFailed` is expected to fail.
