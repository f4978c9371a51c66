# A dropped layout hid a group's expired checkpoint

**Found by** an independent test of the core: the lag was 0 and the doctor content, while the read got `CURSOR_EXPIRED`.

**Cause.** `Stretches` counted from the oldest kept layout, also for a stream that the dropped ones had never changed.

**Fix.** The first stretch begins at the stream's last dropped hand-off.

**Test.** `PruningTest.aDroppedLayoutHidesNoExpiredCheckpointAndInventsNone`, seen to fail without the fix. The script passed once. **Cost:** none.
