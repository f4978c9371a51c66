# A drain reordered a plain producer's records

**Found by.** A tester.

**How it showed.** Five `kcat` loaded a table while their node was drained. With no error and no repeat, over 60,000 older records of a key came after newer ones.

**Cause.** Metadata named another node as soon as the client's order of nodes changed. The client sent its new batches there, while the first node still had a queue.

**Fix.** A node knows which clients have written through an open connection without idempotence (`PlainProducers`). Metadata asks the nodes, and names
the one that has the client. Hanging up to move it would not do: Java's client can reorder the requests that it then retries, and with `acks=0` they are lost.

**Cost.** A request for metadata asks every node. Such a producer, and any client with its host and id, stays on a drained node until its connection closes.
If that node is then stopped under it, the producer meets a failure, and may repeat records.

**Test.** `LateWritesTest`: `aDrainMovesAPlainProducerOnlyOnceItsConnectionHasClosed`.
