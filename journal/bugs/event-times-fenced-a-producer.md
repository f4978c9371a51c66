# A Kafka producer that dates records by their events failed every batch for 15 minutes

**Found by** a tester. It came with [an earlier fix](new-epoch-saved-twice.md).

**How it showed.** The nodes were restarted in turn, and later an outage outlasted a Java producer's delivery timeout. Up to 1,400 of 1,400 records then failed on a healthy cluster.

**Cause.** A mark has room for the traces of three connections. A timestamp covers those that it drops, and a new epoch that began at or below it was refused.
Event times need not rise, so nearly every batch was below it.

**Fix.** The mark counts the traces that it has dropped, and refuses only so many batches by their timestamps: at most five for each node, which is what a client can have under way.
It keeps a trace of the last one, so a refusal that is lost does not count twice.

**Cost.** Such a producer still fails up to that many batches in a partition. A mark has two more fields at the end of its traces.

**Test.** `KafkaProducersTest.producerWhoseTimestampsDoNotRiseGoesOnAfterManyConnections`.

**Still open (DC33).** `andGetsNoErrorForANewRecord` is expected to fail. A mark cannot compare the content of batches whose traces it has dropped, and no client says which answers it got on a connection that it has left.
So each further connection needs room for five more traces, and a larger mark only moves the limit. No fix was built.
