# A Kafka producer that was quiet for 15 minutes was not told of a loss, and its late retry was saved twice

**Found by.** A review of the journal's assumptions.

**How it showed.** A producer's acknowledged record was given up. It wrote again 17 minutes later, and got no error. And among over 8,192 producers, one
whose first batch was retried after 15 minutes had it saved again.

**Cause.** The intake refused producers only for 15 minutes after a loss, to spare idle ones the errors. And a forgotten producer left only a hash of its next
batch, so any other batch with sequence number 0 passed for a new producer's.

**Fix.** A mark from before a loss is refused whenever its producer returns. A forgotten one leaves a second hash, which says only that it existed. Its
next batch goes through if no loss has come since. Any other is refused, with the five epochs that may bring its unanswered batches again.

**What was left.** The intake remembers about 32,768 forgotten pairs of producer and partition. [A later fix](forgotten-producers-retry-saved-twice.md) covers those that drop out.

**Cost.** A producer from before the recovery of an intake's own shard fails five times in each partition, also in one that it first uses much later.
The hashes take up to 512 KiB of an intake's shard instead of 256.

**Tests.** `LostBatchesTest`: `aQuietProducerIsToldOfItsLoss`, `theLateRetryOfAForgottenProducerIsNotSavedAgain` and `aProducerThatWasToldGoesOnAfterItIsForgotten`.
