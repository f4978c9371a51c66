# MirrorMaker dies on a key that lies in two partitions

**Found by** a tester. It is **still open**: only its error has changed.

**How it showed.** A Kafka topic went from 2 partitions to 4, and was then first copied into Braid. The task died with `INVALID_RECORD` at 3 of 3 starts, with
about a quarter of 100,000 records copied. The error said to use another partitioner, which MirrorMaker does not have.

A topic of 10,000 records got through at the second start. The tester then had 100 of 200 keys end on an old value. In two later runs, 100 keys had an old value
after the task's death, and none after the second start. It depends on the order in which the task reads the partitions.

**Cause.** MirrorMaker keeps each record's partition and timestamp, and reads all partitions at once, so a key's older records can come after its newer ones. Kafka keeps them apart.
Braid has one log for each key, and `KeyOrder` refuses what would misorder it. A restarted task is a new producer, which is [not compared](spread-key-unnoticed.md) with the last.

**What changed.** Both of `KeyOrder`'s errors name this cause too. That costs nothing.

**Why only a feature could fix it.** These were reasoned about, and not built:

| Option | Why not |
| --- | --- |
| Accept the records | Keys would end on old values, with no error. |
| Hold the newer records back | Nothing says that older ones are yet to come, and they may come from another task, or hours later. |
| Drop the older records, or put them before the newer | The first loses acknowledged records. The second changes a log that readers have passed. |
| A table of one stream, which is not checked | MirrorMaker sends to the source's partition numbers, and the order would be as wrong. |
| A table that keeps its producers' partitions | It would work, but is a new kind of table, without the order by key on which moves and resizes rest. |

**Test.** `KeyOrderTest` for the error, and the known issue `mirror-dies-on-a-key-in-two-partitions`.

**Since 0.6.0.** [Pinned tables](../pinned-tables.md) says what changed. What remains is a limit in the manual, and no known issue.
