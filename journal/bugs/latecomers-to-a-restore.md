# Latecomers to a restore

An independent test on real nodes found five regressions of [drawn histories](../drawn-histories.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| The only founder missed an announcement, and its return stopped the serving nodes. | The record needed no founder among its folders. | It is refused while no founder has a mark and one holds a replica. |
| A client got a final `WRONG_CLUSTER` when its server started 30 s after the others. | They refused the history that it had last heard of as they refuse another cluster. | Within one cluster that refusal is `UNAVAILABLE`. |
| With one hung disk an announcement timed out, was recorded, and shut that node out. | The wait for its mark outlasted the operator's call, and then passed for silence. | The wait ends after 5 s. The record is refused while a node answers but has no mark. |
| A backup that was named again advised stopping the serving nodes. | It waited for a record that could not admit it. | Counting the founders that share its name had already made it stop. It now has a test. |
| After an upgrade, a node that missed an announcement of 0.6.0 needs an empty folder. | That record has no marks. | None. Nothing tells its folder from a [newer one](announcement-admitted-a-newer-folder.md), which loses acknowledged writes if it joins. |

**Cost.** An announcement waits for a founder, and for a node with a hung or full disk to be mended or stopped.

**Test.** `LatecomersTest` has the first four. The first three failed without the fixes.

**What is left.** Founders that hold no replica are not waited for. If all founders are such and miss the announcement, their return still stops the others.
