# Runs that no node can tell apart

Each row has two runs in which the named nodes have the same disks and get the same messages, so they act alike. A promise fixes what they must do in the first.
So the fault in the second can be traded for a breach of that promise, but not removed. A second reader has checked the rows, and the section on the absent voter.

| Nodes | They must | So they also | Test |
| --- | --- | --- | --- |
| 0 and 1, with 2 absent and silent | Resume after a restart, since 2 is dead. | Acknowledge writes if 2 was recovered, and is now paused, stopped or cut off. A refused connection shows nothing: 2 may have served and stopped. | The case `given-up-nodes-serve-as-they-return` |
| 0, which lists only itself and hears nobody | Serve, as a single node after a power cut. | Serve if its disk was rolled back to before the cluster grew. A copy of the files is noticed, and held. | `LookalikesTest` |
| Two named folders of a shard that are newer than its third, with no cold start between, or with the third absent | Keep all they have, since in a backup one replica may be behind. | Bring back what the restore gave up. [One newer folder](bugs/newer-folder-among-backups.md) stops. So does [a present voter that missed a cold start](bugs/two-newer-folders-among-backups.md). | `LookalikesTest` |
| All, restored, when a worker that names no epoch joins | Grant some epoch E. | Grant E though the lost history went higher, by its clocks or by a minimum (DC41). No fixed leap helps, since the lost history may be an earlier restore of that backup. The library cannot ask a store that has no such method. | `EpochsTest` |
| All, restored, at a fetch of a sound offset by an unknown consumer | Serve it across the gap, as one without a group. | Serve it if it joined a group after the backup, until it next speaks to that. Holding all such fetches [lost](stopping-every-kind-of-group.md). | `KafkaLossesTest` |
| Empty founders, at `cluster init` | Found a cluster. | Found a second one if all nodes with data are stopped (DC24). | None |
| Live nodes that dial a founder of a history which has ended theirs | Stop, since that restore is real. | Stop for a drill's folder at that address (JN33). They keep their data. | None |

## An absent voter beside a hung disk

C is absent, B's disk hangs, and C returns. Suppose that A and C commit a write. B's disk still says that C is absent. Now all lose power, C stays away, and A returns with its disk from before the write.
A and B then have just the disks of a run without that write, in which they must resume. So the write would be lost with one lost disk, against the first promise. The test is in `LookalikesTest`.

## Open without a proof

- In a cluster of over 12 nodes, given-up nodes may reach a node that knows of the recovery, and [ask](asking-around.md) only others.
- A majority that was cut off together and kept its leaders goes on until its first message from the survivor.
