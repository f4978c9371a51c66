# A librdkafka producer was told of a restore in only some of the partitions that had lost its records

**Found by** a recorded run on real processes, in 2 of 6 restores.

**How it showed.** Three of six partitions acknowledged new records with no error in between, and in the other run one did. The remaining partitions failed a batch, as promised.

**Cause.** An intake refused the producer's epoch, and took the next epoch as proof that the refusal had arrived. But the connection timed out with refusals under way.
librdkafka then got another partition's refusal, took a new epoch in all partitions, and sent the unanswered batches with new numbers.

**Fix.** The doubt after a loss also covers the refused batch's first timestamp, so those records are refused again, up to five times.
A trace of the batch would have recognised it exactly, but would refuse for ever a program that sends the same record again with its timestamp.

**Cost.** Such a program fails six times, not once. A batch that expires in the client before any refusal arrives is reported only as a timeout.

**Test.** `ToldWritersTest.aProducerIsToldThoughItTookANewEpochWithoutGettingTheRefusal`.

**Still open (JN21).** `alsoIfTheRefusedBatchHasExpiredMeanwhile` shows the expired batch with hand-made batches, and is expected to fail. The node sees the same bytes whether the refusal arrived just before the connection broke, or did not.
The program does get an error, the timeout, before its next success.

**What failed.** A build kept the connection of the last refusal in `Doubt`, and refused a new epoch that came on another, up to the doubt's five times. All of `ToldWritersTest` passed, with the case above.
But a hand-made producer that had been told, and reconnected before each send, had five more batches of new records refused for good. A quiet producer whose idle connections close looks like that.
Without the bound it would never write again, and with it six lost refusals still hide the loss. The build was dropped, and was not run with librdkafka itself.
