# Why a recovery that lost nothing still stops some clients

## The problem

After a forced recovery, groups stop and some offsets are refused, even if the missing nodes had nothing more than the survivors. The README listed that as a bug.

## Why no node can know

Take any recovery that lost nothing, and build a second history with the same survivors.

- **With one survivor,** the other two commit one more change just before they die, while the survivor is cut off or merely behind.
- **With two,** the missing node and one survivor commit it, and that survivor restarts from a disk that has gone back a moment. Trusting two that agree [was tried, and lost data](bugs/agreeing-survivors-told-nobody.md).

A reader gets that change, acts on it, and dies before its next commit. The survivors' disks and every later request are the same in both histories, and the second needs the error.

| Client | Why it is the same in both |
| --- | --- |
| A group | Its checkpoint is from before the change. |
| A worker with its own cursors, and no fixed start | The lost entry may have been its group's, with another start. |
| A Spark query that counts offsets | The offset that it counts to is the one that the lost change had. |

These three are now limits. `braid group resume` is the operator's word that nothing was lost.

## What is left to try

An HTTP writer that sends its newest id, and a Kafka producer whose next number follows the last one kept, could show that they lost nothing in a shard. Their numbers run across shards, so the proof needs every shard that they have used. That was not built, and stays a known issue.
