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
To refuse each new epoch until one comes on the connection of the last refusal would close it, and would fail a producer that was told again at each reconnection. That was not built. The program does get an error, the timeout, before its next success.
