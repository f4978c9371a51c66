# A new name joined backups of two histories

**Found by** an independent test of backups. A node had been refused for its newer folder. Later all folders were backed up and restored under one name. It was admitted, and the sound nodes crashed or elected nobody.

**Cause.** The new name hid which history each folder was of.

**Fix.** Until the record, a named folder's [id](../drawn-histories.md) is a checksum of the name that it had before. It stops if most founders have its new name and refuse it.

**Cost.** A backup of a node that had not yet saved the last restore's record is refused too.

**Test.** `OtherHistoryTest.aNewNameDoesNotJoinBackupsOfTwoHistories`.
