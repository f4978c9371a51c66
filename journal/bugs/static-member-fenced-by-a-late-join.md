# A static Kafka member was fenced by its dead process's late join

**Found by** two independent testers, once each in a storm of cuts (tfix1, tcore).

**How it showed.** A restarted Java consumer was given its partitions, and then got `FencedInstanceIdException`, 4 to 5 s after its old self had closed. It had no rival.

**Cause.** Any first join of an instance replaced the holder, however long it had waited in a cut link or for its `DrawLine`. The simulation shows both. That the storms met one of these is inferred from their timing.

**Fix.** A static member's first join counts only if its client is still connected, and no join of that instance which reached the coordinator later has overtaken it.
The dates in the ids would not do: a late join draws a late date.

**Cost.** Such a join is told to find its coordinator again while the node is cut off or just out of a pause, as commits are.

**Limit.** A join that arrives after the successor's, on a connection that still seems open, looks just like a real restart, to Kafka's brokers too.

**Tests.** `KafkaMembersTest`: `aJoinThatItsOldSelfLeftInACutLinkDoesNotFenceIt` and `norDoesOneThatWasHeldUpInTheCoordinator`. Both failed before.
