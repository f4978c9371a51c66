# A librdkafka group that subscribed during an outage stands still afterwards

**Found by** a test of what [an earlier fix](coordinator-for-a-suspended-token.md) left.

**How it showed.** Twelve consumers on librdkafka 2.0.2, each a group, knew their coordinators. Two of three nodes then failed. Those that stood still were in the state `wait-metadata`.

| The outage, of 30 to 50 s | They subscribed | Stood still 20 to 30 s after it |
| --- | --- | --- |
| A kill, a forced recovery and a suspended token | Right after the kill | 9, in each of two runs |
| The same | After the recovery, which had closed their connections | 0 |
| The same, with `topic.metadata.refresh.interval.ms=10000` | Right after the kill | 0 |
| A pause, in a secured cluster | Right after the pause began | 1 |
| A pause, or a kill and a restart, without security | Likewise | 0 |

All rows but the first are single runs of each outage. Left alone, the groups of the first row all had their records about five minutes after they were made.

**Cause.** It is in the client. Before it joins, it asks for its topics' metadata, and gives that request up after a few closed connections. A stalled consumer's log showed that it later got the topic's metadata several times,
for requests that it made on connecting, and its coordinator too. None of that made it join. Its periodic refresh does. It was not tried on Apache Kafka.

**Fix.** Braid no longer gives the client the two reasons that it had.

| Change | Stood still 20 s after the outage of the first row |
| --- | --- |
| A request for metadata that cannot be served is answered with `LEADER_NOT_AVAILABLE`, where its connection was closed. The client then asks anew. | 1 of 12, 0 of 12, and 6 of 48 |
| Also, a node in trouble hangs up at a connection's first request, and not in its TLS handshake. librdkafka takes a broken handshake for final, and had dropped the queued request in all six. | 0 of 48, in each of three runs |

The second was not tried alone. The client still gives a request up after three timeouts, which by its defaults takes three minutes without any serving node. That was not tried.

**Tests.** `FrontendTokenTest.aSuspendedTokenIsNamedNoCoordinator` and `aNodeInTroubleHangsUpOnlyAfterTheHandshake`.
