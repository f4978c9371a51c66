# A backup from after an upgrade on full disks was restored unnoticed

**Found by** a tester.

**How it showed.** 0.4.0 was upgraded on full disks, and the folders were copied before a node had run with room. After their restore a Kafka consumer skipped 20 of 50 new records, with no error.
In the simulation a damaged file `anchor` did the same.

**Cause.** A folder without a readable record of its anchor counted as no copy, and the record needs a block.

**Fix.** The record is also the name of an empty file, which counts when the other cannot be read.

**Still open.** A disk that has no room for an empty file keeps the folder as 0.4.0 left it, and nothing in such a folder shows a copy.

**Cost.** One more empty file, and one more sync of the folder every 10 s.

**Test.** `RestoreTest.aBackupIsNoticedThoughItsAnchorsRecordIsDamagedOrHadNoRoom`, whose cases both failed without the fix.
`aBackupIsNoticedThoughItsDisksHadNoRoomForAnEmptyFile` is expected to fail.

The extra sync changed the simulation's random draws, and `offsetsOfARecoveryThatTheBackupLacksAreRefused` then failed. It demanded `CURSOR_UNSAFE` of the offsets' arithmetic, which holds only
if the lost history drew the lower shift. With the higher, the offset is refused as beyond the end. It now asks the server, and demands the right one of the two refusals.
The new draws also hid the open bug of `KnownIssuesTest.nodesThatLostNothingRejoinThoughTheirClocksAreBehind`, which still showed with either other survivor. That test now cuts the power,
as its tester had, where it killed the processes. So it showed with all three.
