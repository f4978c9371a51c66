# librdkafka reported a saved batch of a pinned table without its offset

**Found by** an independent test, once, in a storm of faults. Ten records of an idempotent producer succeeded after 13 s with no offset, and the next batch had its own.

**Cause.** The record has no answers, so this is by elimination. The batch was saved some seconds before the next, so too few had followed for its offset to be forgotten. It was told to retry, and the one behind it succeeded. librdkafka then takes the first for saved too, and asks no more. A proxy that changed only the first of two answers made real librdkafka report just that. With both changed, it had both offsets. Nine pauses of real nodes did not hit the moment.

**Fix.** If librdkafka is told to retry a batch, the next of that partition on its connection is told so too, though it is saved. Both retries get their offsets.

**Cost.** One more retry for up to five batches, after a fault.

**Test.** `RetriedOffsetsTest`.
