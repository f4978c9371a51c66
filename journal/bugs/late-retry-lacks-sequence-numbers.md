# A wide HTTP write's late retry gets a null `sequence`

**Found by** a reading of the manual (DC28). It is **still open**.

**How it showed.** In the simulation, a request wrote 10,000 keys, 140 other writers did the same, and all of it expired. The retry got 200, was not saved again, and had no sequence numbers.

**Cause.** A shard keeps a million numbers for its 10,000 writers, and finds the rest in history.

**Why it stays.** Once history is gone, the exact answer takes a number for each partition of each writer's last request: up to a billion in a shard, for good. `WRITER_FORGOTTEN` in its place would make the client save the changes twice.
No fix was built.

**Test.** `LateRetryTest`, which is expected to fail.
