# A backup that was copied over its folder restored nothing

**Found by** an independent test of backups. After `cp -a` over the unemptied folders and `node restore`, the cluster served the writes that it was to give up.

**Cause.** Newer journal files have names that the backup lacks, and a start replays the newest.

**Fix.** `node restore` refuses a folder that has an anchor file later than the next after its record's.

**Cost.** Such a copy is now refused also where it happened to work.

**Test.** `OtherHistoryTest.aBackupThatWasPutOverANewerFolderGetsNoName`.

**Left.** If the anchor was renewed only once after the backup, the folder looks as after a crash.
