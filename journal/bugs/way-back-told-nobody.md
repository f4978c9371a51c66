# After the way back for a whole cluster, a Kafka group went on unaware

**Found by** a tester.

**How it showed.** A group had processed 50 records of the history that was given up, and went on with no error.

**Cause.** That way deletes the file `catalog`, and with it the only record of the other history.

**Fix.** A folder that has had that file and has none counts as a copy, so the cluster records a restore. No crash leaves a folder so, since the file is replaced by a rename.

**Cost.** Tokens are suspended and trims wait, as after any restore.

**On a full disk.** A node that cannot make the file `restored` does not start, and says that its disk is full. With room it records the restore (`WayBackTest.theWayBackWaitsForRoomToRecordItself`).

**Test.** `WayBackTest.theWayBackForAWholeClusterIsRecordedAsARestore`, which failed without the fix.
