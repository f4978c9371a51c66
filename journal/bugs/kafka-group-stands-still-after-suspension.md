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

**Fix.** It is ported from [the work that was set aside](../work-set-aside.md). librdkafka's request for metadata that cannot be served is answered with `LEADER_NOT_AVAILABLE`, where its connection was closed.
And a secured node in trouble hangs up at a connection's first request, since librdkafka takes a broken TLS handshake for final.

**Cost.** Such a node finishes handshakes in vain.

**Tests.** `FrontendTokenTest`: `aSuspendedTokenIsNamedNoCoordinator` and `aNodeInTroubleHangsUpOnlyAfterTheHandshake`. The script of the first row passed three times, and its control once.

## A pattern still stands still (open)

**Found by** a tester (t4clients/02): 7 of 8 groups on `^t.*` had nothing after 60 s. A pattern asks for all topics, and that answer has no topic to carry an error.
The fix above also has a cost that it did not list: librdkafka 2.0 gives a group that names its topic a passing `UNKNOWN_TOPIC_OR_PART`, in 6 of 8.

**What failed.** A build answered with one made-up topic that had no leader. In one run, six of eight programs were then told that their topics do not exist, and the other two that their token was refused.
By librdkafka's source the six keep that list until their next refresh, so they wait as long, and a running group gives up its partitions. It was dropped.

To hold the request instead was not built. It would keep a client at a cut-off node for a minute, and librdkafka still gives up after its retries.

**Test.** The known issue `pattern-group-stands-still`.
