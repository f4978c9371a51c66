# A backup that had the file `moved` in it was restored unnoticed

**Found by** a tester. Fixed for tools that keep a file's times, and **open for the others**.

**How it showed.** A cluster was moved by the manual, and backed up in the same stop. After a restore of that backup a Kafka consumer got 20 of 50 new records, and no error.

**Cause.** A node believed any file of that name, also one that had been copied in with the rest.

**Fix.** The file counts only if it was not modified before it was made. `cp -a`, `rsync -a` and `tar` leave a copy with its original's time, which is earlier. The manual's restore says to delete it.

**Left.** `cp -r`, or `rsync` without `-t`, makes an empty file just as the operator does, so the two folders cannot be told apart. A command in place of the file would close that, by
renewing the folder's anchor at once. It has not been built.

**Cost.** None.

**Tests.** `RestoreTest.aBackupThatHasTheSignOfAMoveIsNoticedAllTheSame`. The known issue `copied-moved-file-hides-restore` shows what is left, and its control the fix.
