# A backup that had the file `moved` in it was restored unnoticed

**Found by** a tester.

**How it showed.** A cluster was moved by the manual, and backed up in the same stop. After a restore of that backup a Kafka consumer got 20 of 50 new records, and no error.

**Cause.** A node believed any file of that name, also one that had been copied in with the rest. A first fix doubted a file that was modified before it was made. But `cp -r`, or `rsync`
without `-t`, makes an empty file just as the operator does.

**Fix.** The file means nothing now. `braid node accept-move FOLDER` renews the folder's anchor at once, and no copy can bring that along.

**Cost.** A command in place of the file, which no release had. Whoever still makes the file gets a restore, with its errors, and loses nothing.

**Tests.** `MovedFolderTest`, and `RestoreTest.aBackupThatHasTheSignOfAMoveIsNoticedAllTheSame`.
