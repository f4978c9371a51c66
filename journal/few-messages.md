# Few messages: gateways, cells and relays

**Problem.** On the machines we measure on, a message between two JVMs costs 50 to 85 µs of CPU, whatever its size: the
receiver wakes with cold caches. A bare quorum append of 96 groups on 10 ms ticks took 5.2 cores for 38,000 messages a
second (see `replication-layer.md`). Eight cores therefore buy about 1,200 messages in a tick of 20 ms.

The plain design, counted on paper for one such tick at Tidewell:

| Path | Plain | As built |
| --- | --- | --- |
| Writers to leaders, and back | about 3,800: 47 writes of each of 64 writers spread over 48 nodes | 128 to three gateways, 96 from there |
| Replication | 384, or 576 with commit notices | 64 |
| Mergers to readers | 1,920 | 112 between relays, 240 to workers |

So three things went in before the first line: writers send to a **gateway**, nodes form **cells** that hold runs of
shards, and a worker takes its streams from one **relay**.

## One leader for each cell

The first build spread leaders evenly, two on each node, as every such system does. It took 11.3 to 12.4 server cores with
a p99 of 73 to 77 ms (three runs on a quiet 32-core machine, 12 s measured, quick compiler only).

I expected the kernel to dominate, and was wrong: 64% of the nodes' samples were Java code, in a flat profile where each
step cost about ten times what it does in a loop. Each node woke eight or nine times a tick, each time with cold caches.
The only lever on a flat profile is to run the code less often.

With all six shards of a cell led by one node, the gateways talk to 16 nodes instead of 48, a follower wakes for one append
and one sync a tick, and a merger finds all its shards led on its own node, so no commit notice is sent. Single runs, one
after the other, on a machine that was busy with other work:

| Leaders | Server cores | Wait p50 | Wait p99 | Wake-ups of loops a second |
| --- | --- | --- | --- | --- |
| Two on every node | 14.3 | 47 ms | 135 ms | 25,100 |
| Six on one node of each cell | 9.6 | 34 ms | 105 ms | 13,400 |

**Choice.** One leader for each cell, from 12 nodes up, with the zones taking turns. This departs from "balanced leaders":
they are balanced over cells and zones, not over nodes. The price is that a leader does several times the work of a
follower, and that a dead leader moves six shards at once. Below 12 nodes there are few messages to save, and one node's
loop would be the limit, so leaders stay spread.

## Gateways wait for writers, not for the clock

At first a gateway forwarded at a fixed 3 ms after the tick. The generator's writer threads needed 7 ms to send, so many
batches missed it and waited a whole tick. Now only writers follow the clock. Each later stage waits for the senders that
were active in the last tick, up to a limit (`Gather`). This was changed together with others, so it has no figure of
its own.

## Records by reflection

Every message is a record, encoded from its declaration. That cost about an eighth of the nodes' samples, nearly all of it
for the four records that exist once for each batch or page. Those four now write their fields by hand. Protocol Buffers
was the other option; it was not measured. It would have given other languages a schema, at the price of generated
builders in every state machine.
