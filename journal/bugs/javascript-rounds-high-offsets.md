# JavaScript clients round offsets above 2^53

**Found by** a reading of the manual (DC6).

**How it showed.** [An earlier test](../kafka-offset-sizes.md) saw node-rdkafka reread records. Offsets from 0.5.0 can be that high, and new ones after 50 or more restores.

**Cause.** These clients hold offsets as doubles.

**Fix.** Confluent's client names itself, and is refused such a partition. The name was read in its source; the client was not run.

**Cost.** That also stops its programs that leave all offsets to librdkafka.

**Tests.** `KafkaFetchesTest.confluentsJavaScriptClientIsRefusedOffsetsThatItWouldRound`.

**node-rdkafka.** node-rdkafka 3.6.1 sets no name, so it cannot be told from kcat or a C program, which are sound. So every client that calls itself `librdkafka` is refused too: a loud error with a remedy, in place of a silent skip.
On such a feed, kcat now needs `-X client.software.name=kcat`. `soIsNodeRdkafka` was expected to fail, and passes. node-rdkafka itself was not run again.
