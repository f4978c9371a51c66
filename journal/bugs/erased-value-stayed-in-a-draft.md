# An erased value stayed in the draft of a history file

**Found by** a reading of the code.

**How it showed.** A node crashed while it rewrote a history file, and its replica then left. The draft stayed for good, and later erasures were called finished.

**Cause.** Only a replica that opened again deleted its draft. The search for stray files, and the deletion of a replica, knew only finished files. The copy that replaces a file with unreadable pages was never deleted after a crash at all.

**Fix.** `HistoryFile.Draft` names both kinds. They count as files of their shard, so a start finds and deletes them, and an erasure waits for that.

**Cost.** Two more listings of the folder at a start and in each round of a cleanup.

**Test.** `ErasedKeysTest.aDraftThatACrashLeftOfAFormerReplicaGoesToo`.
