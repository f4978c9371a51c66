# A write that a node had refused was saved later, over newer ones

**Found by.** Testers, with HTTP, a plain Kafka producer and MirrorMaker.

**How it showed.** One node was cut off. It answered 503 or hung up, and the client wrote `paid` and `shipped` through another node. When the
cut healed, even 40 s later, the key went back to `paid`, and a deleted row returned.

**Cause.** The frontends gave plain writes to one shared library writer, which retries for ever. A refusal ended only the answer.

**Fix.** Each request or connection has an `Errand`, and its writes have batches of their own, in borrowed sparse sessions. So they can be given
up without leaving a gap before another client's. A frontend withdraws the errand first, and refuses or hangs up only when every copy
has been answered or is past its [deadline](dead-writers-batch-saved-later.md). A node that has stalled looks at its sockets before it sends,
and after a pause of 2 s sends its clients away for half a second.

**Cost.** A refusal comes up to 0.5 s later. A pause of 2 s ends the node's HTTP and Kafka connections. Plain writes of different clients no longer share
batches, go through their own node as the proxy, and count as a few of the 10,000 writers that a shard remembers.

**Test.** `LateWritesTest`. The simulation's checker also fails a write that is saved behind one that was sent after it was refused,
hung up on, or left in a long-paused node.
