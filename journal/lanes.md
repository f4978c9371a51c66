# Saving a retried write once

**Problem.** A shard drops a repeated batch by its number, so it must remember each writer. It cannot remember all of them
for ever. A forgotten writer that retries batch 7 is easy to refuse. One that retries batch 1 looks like a new writer, and
its write would be saved twice.

| Option | Cost | Verdict |
| --- | --- | --- |
| Register each writer by a log entry | An fsync before the first write to each shard. At 10 writes a second over 6,144 pairs of writer and shard, nearly every write is a first. | Lost |
| Let the client track whether a batch can have been saved | Counting attempts against definite refusals, across gateways | Lost: too easy to get wrong |
| A new lane asks for any closed stamp, and its batches carry it | One round trip, no entry | Chosen |

The shard keeps the highest stamp at which any forgotten lane was active. An unknown lane is new only if its stamp is at or
above that. If its first batch had been saved and forgotten, the mark would be higher. These were compared by reasoning,
not measured.

**Forgetting by count first.** Forgetting by idle time alone would let one wrong clock fail every write in flight. The
first 256 lanes are kept however long they idle.

**What was missed at first.** A repeat must get the same sequence numbers as the original, so the shard keeps receipts.
They are part of each checkpoint, and with large batches of tiny changes could pass the 16 MiB that a checkpoint may have.
They are now bounded. And after a forced recovery that lost a writer's batches, that writer was told "out of order" for
ever; it is now told that they were lost.
