# A library writer was forgotten after some hundreds of large writers

**Found by** an independent test.

**How it showed.** A writer's answers were cut off while 800 short-lived writers loaded the shard. Its retry failed with `WRITER_FORGOTTEN`, though the shard knew that the batch was saved.

**Cause.** A shard drops the sequence numbers of old receipts, and looked them up in its history only for HTTP writers.

**Fix.** It looks them up for all.

**Cost.** If the entry is trimmed, or has the same changes twice, `Saved.sequence()` is 0.

**Test.** `ManyWritersTest.aLibrarysRetryIsAnsweredAfterLargeWritersHaveTakenTheRoomForReceipts`.
