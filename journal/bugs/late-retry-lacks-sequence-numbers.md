# A wide HTTP write's late retry gets a null `sequence`

**Found by** a reading of the manual (DC28). It was [closed by another answer](../renewed-ids.md#a-retry-whose-sequence-numbers-are-gone).

**How it showed.** In the simulation, a request wrote 10,000 keys, 140 other writers did the same, and all of it expired. The retry got 200, was not saved again, and had no sequence numbers.

**Cause.** A shard keeps a million numbers for its 10,000 writers, and finds the rest in history.

**Why it stays.** Once history is gone, the exact answer takes a number for each partition of each writer's last request: up to a billion in a shard, for good. `WRITER_FORGOTTEN` in its place would make the client save the changes twice.

**What failed.** A build that never strips a receipt passed `LateRetryTest`. It failed the three tests of `ProducerStatesTest` that bound a checkpoint and the receipts' memory:
two checkpoints grew to 10 and 18 MB. That trades a missing number for a heap that writers can fill, so it was dropped. A higher bound only moves the trigger.
Receipts in files of their own would close it, but need a stored format, with copies and repair. That was not tried.

**Test.** `LateRetryTest`.
