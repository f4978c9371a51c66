# Offsets that stay safe

A Kafka offset is a sum of sequence numbers. It carries no feed, stamp or count of recoveries, as a cursor does.

## Through a forced recovery

A recovery that gives up ten changes gives their offsets to the next ten. A consumer that had read the lost ones would
skip the new ones, with no error, as soon as the partition had grown past its offset.

| Option | Why not |
| --- | --- |
| Store the number of recoveries with each committed offset | Flink and other readers keep offsets themselves, and a running consumer keeps its position in memory. |
| Leader epochs, which is how Kafka detects truncation | A default Java consumer answers truncation by moving its position, and kafkajs knows no epochs. |
| Refuse every offset above the recovery's point, for good | Nobody could resume there again. |
| **A new era of offsets, 10^15 higher** | Chosen. It costs one gap, and a false lag in Kafka's tools for a consumer that is before it. |

The era's start is computed from the catalog's record of the recovery, so nothing new is stored. A node with an old copy
of the catalog hands out offsets of the old era, which are refused later: it errs toward an error. 2^40 offsets to an era
would last one stream of 150,000 changes a second only 85 days. 10^15 lasts two centuries and can be read by eye.

## Through a trim

A client asks for the earliest offset and then fetches it. A trim between the two gave it the error for expired history.

| Option | Why not |
| --- | --- |
| Move such a fetch on to the new start | A program that checks its stored offset against the earliest makes the same two requests, and would skip in silence. |
| Answer with the first change within retention, by the node's clock | One wrong clock would skip history that is kept. |
| Delay every trim by some seconds | It loosens the size limit of clusters that have no Kafka reader. |
| **A promise from the shard's leader** | Chosen. The answer passes over a trim that is decided, and the next waits five seconds. |

The promise is in the leader's memory. If the leader changes within those seconds, the reader can still get the error.

Only the chosen options were built.
