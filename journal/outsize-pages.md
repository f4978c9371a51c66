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

Not done: a reader that trickles keeps its turn for as long as it moves, so on the smallest heap one slow client delays other readers of such values at its node.
