# An HTTP worker of many streams got 429 for good

Found by a tester. On an idle cluster, a worker of 256 streams never got a request of ten values of 113 KB. Every page,
on every node, was refused for lack of memory, while the node held about 1 MB for it.

**Cause.** A read was charged the size of the page in hand for each of its streams, whether or not they had anything. That
was more than the budget, so the read was evicted, and what it had gathered was thrown away. The next began at the same
checkpoints.

**Fix.** A read is charged what its reader really holds (`Reader.bufferedBytes`), and at least what one stream can add while
the socket is full. A page that is evicted ends with the changes that it has, so the worker moves on.

**Cost.** None.

**Test.** `ReaderLimitsTest.aWorkerOfManyStreamsGetsALargePageOfOne`.
