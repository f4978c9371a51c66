# A static Kafka member was fenced by its dead process's late join

**Found by** two independent testers, once each in a storm of cuts (tfix1, tcore).

**How it showed.** A restarted Java consumer was given its partitions, and then got `FencedInstanceIdException`, 4 to 5 s after its old self had closed. It had no rival.

**Cause.** Any first join of an instance replaced the holder, however long it had waited in a cut link or for its `DrawLine`. The simulation shows both. That the storms met one of these is inferred from their timing.

**Fix.** A static member's first join counts only if its client is still connected, and no join of that instance which reached the coordinator later has overtaken it.
The dates in the ids would not do: a late join draws a late date.

**Cost.** Such a join is told to find its coordinator again while the node is cut off or just out of a pause, as commits are.

**Tests.** `KafkaMembersTest`: `aJoinThatItsOldSelfLeftInACutLinkDoesNotFenceIt` and `norDoesOneThatWasHeldUpInTheCoordinator`. Both failed before.

## A late join on a connection that seems open

The first fix left that, as looking just like a restart. It does for one request, but a dead process cannot send a second.

**Shown** on a real node, behind a proxy that held the old process's join until its successor was reading. librdkafka 2.0 and 2.3 and kafka-python 2.3 were fenced for good. aiokafka 0.10 joined again.

**Fix.** A static member's first join only gets an id, with `MEMBER_ID_REQUIRED`, as any other member's does. Its second counts as of when the first arrived. If that was after the successor's first, both processes lived at once.
The offered id is marked, so that on another connection it is unknown and not fenced. It is exchanged for the dated one.

**Cost.** One more round trip at a static member's start. Kafka's brokers spare it that, so it rests on clients handling the error for any member. Those four and Java's client do, in runs; sarama and franz-go by their source.

**Tests.** `norDoesOneThatArrivesAfterItsOwnOnAnOpenConnection`, which failed before, and `aStaticMemberThatReconnectsWithinItsJoinIsNotFenced`. Behind the proxy all four clients read on, whichever request was held.
