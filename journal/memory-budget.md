# One budget for a node's connections

## The problem

Release 0.3.0 had seven accounts of memory: three in the Kafka frontend, three in the HTTP one, and a bound for each native
connection. Six had fixed sizes, which came to more than a small heap, and nothing bounded the sum of the native ones. The
native decoder also set 256 KiB aside on a length's word. On a heap of 256 MB a node exited for each of these: 24 unfinished
frames on each port, 1,500 connections that sent one byte, and 300 subscribers that took nothing.

## What to do when it is full

| Option | Verdict |
| --- | --- |
| Reserve a request's declared length, and make the others wait | Not built. A client reserves 16 MiB with five bytes, so a few idle connections make every large write wait. |
| Stop reading when full | Not built. With every frame half read, nothing ever frees memory. |
| Close the connection whose last byte is oldest, as the Kafka frontend did | Replaced. One byte now and then hides a stall, and it took a shared lock for each read. |
| Close by bytes times the time since the holding last shrank | Taken. A healthy client's frame is young, and a trickle does not make a frame younger. |

Closing does not free a write that is under way, and for a producer that is not idempotent it repeats records. So the
budget has a second kind of spending, *work*, which makes new requests wait and closes nobody. The two must stay apart: if
what a client can prolong made others wait, one parked fetch with 7 MiB of padding could stop all writes.

An eviction is decided on one thread and carried out on the connection's. A socket thread can read thousands of sockets
before it runs a task, so each thread frees its own evicted shares before it takes more.

## Cost

A frame that arrives whole, and output that the socket takes at once, never touch the budget. These are microseconds of the
receiving threads' CPU for each message, with 8 connections on loopback, in five alternating runs on a busy machine:

| Frame | Before | With the budget |
| --- | --- | --- |
| 200 B | 23.1 (21.2–25.2) | 22.7 (21.6–24.5) |
| 100 KB | 51 (48–52) | 55 (43–60) |
| 1 MB | 277 (244–326) | 342 (331–367) |

The last row is one more copy. Unfinished input is kept in pieces of 256 KiB, since G1 never moves an array of 2 MiB.

## Mistakes

- The HTTP account took the body bytes that came with a head for part of the head. An idle connection then seemed to have
  held 96 KiB for a long time, and was closed first, just as its client used it again.
- I expected Kafka's generated classes to allocate by declared counts. In 4.4 they stop at 1,000. The danger was elsewhere:
  a list keyed by name takes quadratic time when the names are equal.
- A native request that decoded to too much first closed its connection. The Kafka frontend sends all its clients' requests
  on one, so now only the request is refused.

## What lay behind the connections

Reading every request's handler, and trying the largest, found these. Waits are a node's longest to answer a trivial request,
in single runs on a busy machine.

| Request | Before | Now |
| --- | --- | --- |
| 900 Kafka joins with 900 KB of metadata | The node exited. | A group has 1 MiB, and a share of the budget. |
| A fetch of 4,096 partitions | The node exited: each reader fetched and kept a copy of the feed. | They share one. |
| Resize, rebalance or move, with 1,000 tables and 4,096 streams | Waits of 3.1, 3.8 and 4.6 s, and the catalog lost its leader. | 26, 75 and 34 ms. The arithmetic is off the loop. |
| `group show` on that feed | Two nodes stopped answering. | 202 ms. It goes in steps. |
| Tens of thousands of subscriptions | By reading: the limit for a link also closed links between nodes. | A limit for each node, on clients alone. |

One read can hold 50,000 small requests, so a client's are taken 64 a turn. A count is cruder than a slice of time, but needs
no clock on the data path.

The short fuzz run found nothing. With 40 threads that give up after 100 ms, all three nodes ran out of memory, and not by any
one request. A request for offsets becomes a call for each partition and then for each shard, and those went on when its
connection had closed: a heap had 178,000 of them. I bounded the frontend's calls, and the nodes still exited, because the
larger multiplier was in the node. Now a node starts no such request while 32,768 calls to shards are open.
