# A size limit did not free full disks whose history was in open files

**Found by** a tester. Three disks of 300 MB filled. `cluster set --retention-size 50MB` said that it would remove 204 MiB, but nothing went, and writes
got `DISK_FULL` for good. A lower retention by time did free them.

**Cause.** The leader ended each open file, and that seal waited for room. A file in that state counted as 0 bytes, so each node seemed to be within its size.

**Fix.** Such a file counts with what it has on the disk, until it is trimmed. A node asks for only one of them at a time: full disks hold different
parts of them, so nodes would choose different files, and all of those would go.

**Cost.** These files go at one a second for each node until there is room to end them.

**Left.** Nodes that disagree on the largest file, and ask before the first trim is applied, each get their one file, though one might have done.
A head start widens that moment to 5 s. `FreeingRoomTest.aSizeLimitTakesOneFileThoughFullDisksDisagreeOnTheLargest` shows both files going, and is expected to fail.
No fix was built. To go by a majority would free nothing if all three disagree, so the nodes would have to take turns.

**Tests.** `FreeingRoomTest.aSizeLimitTakesJustEnoughOpenFilesFromFullDisks` and `RetentionTest.theSizeLimitTakesOneUnsavedFileAtATime`.
On real nodes with 12 files of 22 MB, limits of 50, 200 and 255 MB left 2, 8 and 11 files, the most that fit, and a write was saved within 2 s.
