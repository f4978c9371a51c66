# A record was saved twice after the end of its batch had failed first

**Found by** seed 64010090 on ed032eed, "A write has two positions". The system is wrong, not the checker.

**How it showed.** The simulation's idempotent librdkafka had a batch saved, lost the answer, and took new epochs. It cut the batch's records again, so that the last went into a batch of its own with later ones.
That batch got the fenced epoch's final error, while the one before it was to be retried. Two epochs later, a batch began with the saved batch's last record but one, and went on with new records. It was saved.
It has not been shown with librdkafka itself.

**Cause.** `RecordFingerprints` assumes that a batch which begins in a saved one either has its last record or lies wholly within it. That holds only if records fail in order.

**Fix.** A trace notes that its last record was refused in a batch behind others. A new epoch's batch is then also refused if its first timestamp lies in that trace's span.
This is asked only where no earlier rule matches, and the refusal uses up the trace's count like any other piece.

**What failed.** The same rule for every trace needs no note. It refused the new records of `KafkaProducersTest.savedBatchThatComesAgainInANewEpochIsNotSavedTwice`, whose timestamps are equal.

**Cost.** A stored span has one more field, at its end. After such a refusal, new records that begin in a millisecond of that batch can fail too, until about as many have failed as the trace held.

**Tests.** `RecutBatchesTest.norIfItsLastRecordHasFailedBeforeTheOthers` has records twice without the fix. The case after it shows the cost and its end.
On the seed's own commit, the first rule refused such a batch and the seed passed. It passes with the fix too, which proves nothing, since its story then differs.
