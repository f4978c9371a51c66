# Frontends in the simulation

Both frontends made their own threads and sockets, so no seeded fault ever met them.

| Option | Verdict |
| --- | --- |
| An interface for byte connections beside `braid.host.Connection` | HTTP's codec is Netty's, and would need a channel behind that interface anyway. Two ways to do back pressure. |
| Netty's `EmbeddedChannel` | Its tasks and timers run only when someone asks, and it is always writable. |
| **A Netty channel and event loop over the simulated ones** | Chosen. The frontends' handlers run unchanged, with real `autoRead`, writability and idle timers. |

The stock clients cannot run there, since they have threads and selectors. The simulated ones make and parse their bytes
with Kafka's own classes, and copy the stock clients' rules for retries and epochs. Unlike those, they often ask a node that
metadata did not name, since any node must give the same answers.

A record has no stamp, so the checker judges it with hindsight: its offset, less its era, must be the number of saved
changes before it in its stream. A group is held to the rules for any team, and an offset that it resumes from may not be
below a commit that was acknowledged.

## What it found

- **A kept offset was called expired**, in 2 of the first 500 runs. A reader for an offset starts up to 500 changes before it,
  and retention took those in between. The consumer got the final error, also for the earliest offset that it had just been promised.
- **An intake waited out a partial cut.** A writer whose proxy reaches no replica of a shard tries another proxy. An intake
  has only its own node, so all idempotent producers of its section stopped. It now goes through any node that does.

## A frontend still reaches its node through a socket

Its client library dials the node's own port, so it uses the same produce and subscription services as any client, with the
same checks of tokens. Passing the messages as objects would save a copy each way, and on a secured cluster a second round
of TLS. In a profile at 570,000 Kafka writes a second, the frontend's end of that connection was under 1% of the nodes' samples. Not built.
