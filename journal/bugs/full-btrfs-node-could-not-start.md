# A node whose btrfs was full did not start again

**Found by** a tester. A node's btrfs filled with its own history, and the node was restarted. Every start ended with `FullException`, so retention
could never free it.

**Cause.** A start writes the journal's last segment again and erases the headers of unused files, and took for granted that writing over a file needs no room.
Where files are copied on write it does. For the same reason the spare journal files were no reserve there.

**Fix.** A write that finds no room, at the start or later, takes that of a spare file. If none is left, the node starts all the same, and the rewriting
comes first in its next sync. Until that is done its replicas say nothing that rests on the disk, since a failed sync may have left it readable but unsaved.
They can hear of trims, which makes the room.

Three nodes on full btrfs were also killed and started twice. They elected leaders, took a shorter retention, and went on.

**Cost.** None where there is room.

**Tests.** `JournalTest.aFullDiskThatCopiesOnWriteGivesUpSpareFilesAndStillStarts` and `FreeingRoomTest.aNodeWhoseFullDiskCopiesOnWriteStartsAndIsFreed`.
