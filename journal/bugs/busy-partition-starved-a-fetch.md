# One live partition starved a Kafka consumer's others

**Found by** a tester, with kafka-python (`reports/85`). The sibling was found by reading.

**How it showed.** With 64 KiB for each partition, or one large record, one partition was up to date after 60 s and the others had given almost nothing.
The sibling: a consumer that reconnects for each fetch never got a partition whose claim took over 0.1 s, nor did one that rests over 5 s get a partition that took over 1.1 s to open.

**Cause.** A batch above the fetch's limits is taken only as the first of an answer, and answers were filled in the order of the request. The holds for an opening were fixed, and what opened later was thrown away.

**Fix.** [The partition that has gone longest without records goes first](../oldest-first.md), and among those that the connection has never served, the one with the oldest record.
An opening that misses its fetch is watched. If it succeeds, that client's next fetch on the node waits for it, up to 8 s.

**Cost.** Two sorts for each fetch, a number for each partition that a connection has read, and a slow partition delays every second fetch of a consumer that opens it anew.

**Left.** A partition that always takes over 6 s to open counts as down, for a consumer that opens it anew in each fetch. An opening takes over a dozen round trips, so with
300 ms between nodes a hold of 4 s was too short. With 400 ms and a new connection, the test's first value, the simulated client gave up its request after 5 s; stock clients wait 30 s.

**Test.** `StarvedPartitionsTest`: nine of its ten cases failed before.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
