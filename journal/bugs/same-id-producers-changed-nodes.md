# After a drain, plain producers with one host and id were sent to and fro

Found by two testers. Up to 494,777 of 3.6 million records came out of their key's order, with no failure. It went round [an earlier fix](drain-reordered-a-producer.md).

**Cause.** Producers with one host and `client.id` count as one client. One that had its metadata from before the drain began to write at the old node, and the others
at the new. Each answer of metadata then named whichever had been written to last, and so moved a producer that had a queue.

**Fix.** Before a connection's first plain write, its node asks whether that client writes through another. If so the write gets `NOT_LEADER_OR_FOLLOWER`, and the
producer moves while none of its records is saved.

**Left.** A producer with `acks=0` is not refused, since it would lose the records. Two first writes within one round trip both pass. Giving each producer its own id avoids both.

**Cost.** A connection's first plain write asks every node. A producer with `retries=0` can get that one error.

**Test.** `LateWritesTest.plainProducersOfOneHostAndIdDoNotComeToWriteThroughTwoNodes`.
