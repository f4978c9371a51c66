# A size limit did not free full disks whose history was in open files

**Found by** a tester. Three disks of 300 MB filled. `cluster set --retention-size 50MB` said that it would remove 204 MiB, but nothing went, and writes
got `DISK_FULL` for good. A lower retention by time did free them.

**Cause.** The leader ended each open file, and that seal waited for room. A file in that state counted as 0 bytes, so each node seemed to be within its size.

**Fix.** Such a file counts with what it has on the disk, until it is trimmed. A node asks for only one of them at a time: full disks hold different
parts of them, so nodes would choose different files, and all of those would go.

**Cost.** These files go at one a second for each node until there is room to end them.

**A file for each node (DC26).** Nodes that disagreed on the largest file, and asked before the first trim was applied, each got their one file, though one would have done.
Now a full node asks the replicas how much they have of each unsaved file, and counts the most (`UnsavedSizes`), so all rank them alike. To go by a majority would free nothing if all three disagree.
It costs a full node one more second before its first choice, and each second a small request for each unsaved file and replica. Disks with room send none.

The first build freed nothing with one node down: the largest file's shard could not commit its seal, and all waited for that file. So after ten rounds only the sizes of ended files are taken from others.
Nodes with different shards can still each choose a file, as on disks with room.
`FreeingRoomTest.aSizeLimitTakesOneFileThoughFullDisksDisagreeOnTheLargest` fails in three cases without the fix, and in the fourth with the first build. This fix ran only in the simulation.

**Nodes that heard each other late.** A node gave up on the answers after 0.9 s and went by its own sizes, but its wish still reached the leader. With 0.6 s of delay each way, both of two files went.
It now waits until each call is answered or fails, for 10 s at most, and asks again before it chooses if an unreachable replica is back. A slow replica can so delay the first choice by that long.
All three cases of `FreeingRoomTest.aSizeLimitTakesOneFileThoughTheDiskThatDisagreesHearsTheOthersLate` fail without that. The machine has no `netem`, so the delay was only simulated.
On three real full nodes that disagreed, just the larger file went: with no fault, with one node paused, and with one link cut (1 run each).

By reading, one case is left. Two full nodes both lack the burst under which they filled, and one of them is cut from the third but reaches the leader. Eighteen simulated arrangements lost no second file from the shard, before or after this fix, since the node with the whole file mostly leads.

**Tests.** `FreeingRoomTest.aSizeLimitTakesJustEnoughOpenFilesFromFullDisks` and `RetentionTest.theSizeLimitTakesOneUnsavedFileAtATime`.
On real nodes with 12 files of 22 MB, limits of 50, 200 and 255 MB left 2, 8 and 11 files, the most that fit, and a write was saved within 2 s.

**One cut link** could still cost a second file. [That has its own entry](../full-disks-across-a-cut.md).
