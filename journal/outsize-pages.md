# Outsize pages

Every share of the heap promises that one unit of work fits, and the units were sized for values of 1 MiB. Named writers brought values of 8 MiB, whose JSON
can be 48 MiB, and [readers ended nodes](bugs/readers-of-large-values-ended-nodes.md).

| Option | Verdict |
| --- | --- |
| Refuse such values on small heaps | Not built. It does nothing for those that are stored. |
| Make every unit 8 MiB | Not built. A small node would serve two ordinary Kafka partitions at a time. |
| Reserve a change's whole JSON in the budget for connections | Not built. One change would be most of the budget, and readers would evict each other in its midst. |
| **Leave ordinary pages alone, and give those above 2 MiB turns** | Built. |

`OutsizeRoom` is half the budget for connections. A turn is the page when expanded and the one that may follow it, and one always fits. It is apart from the mergers'
`LargeEntries`, since a frontend waits for a merger. A holder that gets nowhere for 10 s while others wait loses its turn.

A page's size is known only once it has come, so what matters is what a reader holds while it waits:

- **HTTP** keeps the page, which counts in the budget and can be evicted. A request for a page closes its reader at once, or a worker's other streams would each send one.
  The change is written with gaps for its longer strings, headers too, and these are filled 48 KiB at a time.
- **A Kafka filler** drops what it has, and reads it again in its turn, so under contention such a value is read twice. It waits for no place then, since the places' holders
  may be waiting for its room.

The first version passed both of the tester's scripts, and still ran out of memory in the new test. Those scripts had only large values. With small ones between them,
history read neighbours in one call, and a piece of a few bytes kept 8 MiB alive in a merger that counted only the few.

A reader that trickles at first kept its turn for as long as it moved, which [held up live readers](bugs/slow-readers-of-large-values-held-up-live-ones.md).

## Writes and snapshots

The aim was one pool for every outsize array of a node. It cannot be a single queue: a frontend waits for a merger, and that for a shard on another node, whose own merger may hold the room
there. So each stage keeps its part of the `HeapShare` budget, and one unit always fits. What could be done is to make each stage's holding independent of the number of clients.

| Stage | Reserved before it is taken | Values of 8 MiB on 256 MB |
| --- | --- | --- |
| [A leader's writes](bugs/writers-of-large-values-ended-nodes.md) | Yes, once the batch has arrived | 1, in three copies |
| Entries that wait for history | New writes wait for them | 2, and those already under way |
| [A shard's latest values](bugs/snapshots-took-large-rows-unreserved.md) | Yes | 1 being read, and 2 being flushed |
| Mergers and snapshots | Yes | 1, and 1 that is live |
| Frontends | Yes, once the page has arrived | 1, and its successor |
| Unfinished frames, and pages that wait in a relay | No. They are counted as they come, and the oldest are dropped. | Their shares |
| A follower that is behind | No. It holds back its leaders once its log is overdue. | Its share, and 1 for each replica |

| Option | Verdict |
| --- | --- |
| Let outsize batches wait at the gate | Not built. Each would hold its frame, and a stuck one would hold up its table's small writes. |
| Let a follower refuse outsize entries while it has others | Not built. Three nodes that each hold an uncommitted one would wait for each other, and a refused entry is sent again only after four ticks. |
| A collector that moves large arrays, for small heaps | Not tried. |

**This is still no proof that 256 MB suffice.** Such a value takes three regions in a row of 64, which are never moved, so in the worst layout only about ten fit. The stages' least parts add up to more than that.
They were not seen to be full at once: with writers, snapshots, history, HTTP and Kafka readers together, full collections left at most 112 MB. With eight writers through three pauses and a kill they left 92.
