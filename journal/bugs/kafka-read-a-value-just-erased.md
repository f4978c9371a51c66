# For half a second after an erasure, new Kafka consumers got the value

**Found by** an independent test on real nodes.

**How it showed.** A consumer that began after the erasure had been answered got the value, while HTTP gave a delete at the same offset.

**Cause.** Kafka's cache looked for erasures only every 500 ms. The answer also did not wait for the other nodes, which drop their buffers when their copy of the catalog has the erasure.

**Fix.** Each fetch compares a counter. Before it answers, the catalog's leader has all nodes drop their buffers three times, once for each layer that could refill the next.

**Cost.** An erasure takes three more round trips, and a second more while a node is silent. A node that is cut off from the leader serves its buffers until it hears of the erasure.

**Test.** `ErasedKeysTest.aKafkaConsumerThatBeginsAfterTheAnswerGetsNoValue`.
