# After a drain, plain producers with one host and id were reordered

**Found by** two testers. Up to 494,777 of 3.6 million records came out of their key's order, with no failure. It went round [an earlier fix](drain-reordered-a-producer.md).

**Cause.** Producers with one host and `client.id` count as one client. One that had its metadata from before the drain began to write at the old node, and the others
at the new. Each answer of metadata then named whichever was written to last. A producer that moves does not wait for its old node, so it overtook its own queue there.

| Not chosen | Why |
| --- | --- |
| Turn the first write away, by an error or by hanging up | Tried and undone. The other requests were retried behind newer ones, and a `kcat` with `retries=0` stopped. |
| Count a client as at home from when it was told a node | Only reasoned about. A producer that was told a node before its restart still writes there afterwards, and consumers would never spread out again. |

**Fix.** The move is made harmless. All such producers are sent to one of their nodes, the same for every answer. A connection's first plain write, and its first after it may have been left,
waits until the other nodes have answered what that client had sent them (`Handover`). No request says where a queue ends, so a node reads its socket dry for 250 ms, or reads 64 MiB,
and answers all that came, twice over. A network that holds a request back for longer is a failure, after which a plain producer has no promise of order.
The testers' four scripts, with kcat, librdkafka and Java, had no record out of order in six runs.

**Cost.** A plain connection's first write asks every node. It waits half a second or more if the same client has written through a connection to another node that is still open.

**Tests.** `LateWritesTest`: `aPlainProducerThatIsMovedDoesNotOvertakeItself` and `aPlainProducerThatIsMovedBackDoesNotOvertakeItself`.
