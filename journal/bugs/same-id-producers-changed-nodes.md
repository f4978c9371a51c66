# After a drain, plain producers with one host and id are sent to and fro

Found by two testers. Up to 494,777 of 3.6 million records came out of their key's order, with no failure. It goes round [an earlier fix](drain-reordered-a-producer.md). **Open.**

**Cause.** Producers with one host and `client.id` count as one client. One that has its metadata from before the drain begins to write at the old node, and the others
at the new. Each answer of metadata then names whichever was written to last, and so moves a producer that has a queue.

**Tried, and undone.** Before a connection's first plain write, its node asked whether that client wrote through another, and then turned it away.

| How | Result |
| --- | --- |
| `NOT_LEADER_OR_FOLLOWER` | The first scripts passed. A new tester then got up to 45,850 of 300,000 records out of order: the producer moved at the first refusal, and its other requests were retried behind newer ones. |
| Hanging up | That case passed four times, but a `kcat` with `retries=0` took no more input. |
| Both | The same, and with retries 10,000 records were out of order. |

**Not tried.** Counting a client as at home from when it was told a node. No client would then leave a node while it goes on asking for metadata.

**Test.** `same-id-producers-change-nodes`, which is expected to fail.
