# A record was saved twice after the end of its batch had failed first

**Found by** seed 64010090 on ed032eed, "A write has two positions". The system is wrong, not the checker.

**How it showed.** The simulation's idempotent librdkafka had a batch saved, lost the answer, and took new epochs. It cut the batch's records again, so that the last went into a batch of its own with later ones.
That batch got the fenced epoch's final error, while the one before it was to be retried. Two epochs later, a batch began with the saved batch's last record but one, and went on with new records. It was saved.
It has not been shown with librdkafka itself.

**Cause.** `RecordFingerprints` assumes that a batch which begins in a saved one either has its last record or lies wholly within it. That holds only if records fail in order.

**Fix.** It is **open**.

**Test.** `RecutBatchesTest.norIfItsLastRecordHasFailedBeforeTheOthers`, which is expected to fail.
