# Short-lived idempotent Kafka producers ended a small node

**Found by** a fixer, who looked for siblings of [the writers that did](small-writers-filled-the-heap.md).

**How it showed.** One node of 256 MB had 96 shards and a pinned table of 96 partitions. Each new idempotent producer wrote one record to every partition. After 2,335 of them the node ended with `OutOfMemoryError`.
Started again, it held 251 MB and was not healthy after 35 s.

**Cause.** A pair of producer and partition takes about 1 KB in two registers and a checkpoint. Each intake may have 16,384 pairs, and nothing had their sum.

**Fix.** Once the registers about producers on a node, at 512 bytes each, come to half of its heap, its intakes refuse new pairs with `OVERLOADED`, as they do at 16,384. The same load then stopped at 1,368 producers
with 198 MB alive. The node took other writes, also after a kill. An idempotent kcat timed out, and a plain one was served.

**Cost.** New idempotent producers wait from about 130,000 pairs for each 256 MB, where the node would have lasted until about 220,000.

**Left.** This is a last resort, and no `HeapShare`: with full groups or floods beside it the heap can still run out. A node that has ended in this way needs a larger heap. The wait can be long, since an intake with up to 8,192 pairs forgets
only those idle for a day, and one with up to 1,024 none. Forgetting after 15 minutes whenever the room is full is one line in `forgetIdle`, but there was no time to try it on real nodes.
Reservations and groups were not loaded in this way.

**Test.** `KafkaProducersTest.newProducersWaitOnceTheKnownOnesTakeHalfOfTheHeap`. `andGoOnWhenThoseHaveLongBeenIdle` is expected to fail.
