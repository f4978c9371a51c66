# The HTTP door

The aim was a door with the promises of the Java client and no state, so that a request that fails on one node can be
sent to another.

## Safe retries

| Option | Verdict |
| --- | --- |
| An `Idempotency-Key`, remembered by the door | Useless for the case that matters: the node died, and the retry goes elsewhere. |
| The key hashed to a lane of the shard | A shard remembers 10,000 lanes. At a high rate it would forget a key within seconds, and could not tell a forgotten key from a new one, so it would repeat silently. It would also push out the lanes of Java writers. |
| A writer's id that holds a lane and a stamp, and numbered requests | Chosen. One lane serves any number of requests, and the stamp lets a shard say "forgotten" rather than guess. It costs one request to make the writer. |

Since many clients send `Idempotency-Key` in good faith, the door refuses it rather than ignore it.

## Groups

A session on one node, as Kafka's REST proxy has, would share streams out and fence readers. But the session dies with
the node, and a lost answer is skipped unless pages are numbered too. The door instead reads and advances a group's
durable checkpoints, and holds a stream at a hand-off until its givers' checkpoints have arrived. An answer always ends
on reaching a hand-off, so the reader can commit its own arrival before it waits. The price is that HTTP readers divide
the streams themselves.

## Pages of a whole feed

On 48 machines of one core, the audit's reader of pages waited up to 11.4 s on a healthy cluster. It asks a random node for
each page. A page ended after one batch, and each request opened a merger over every shard, which took 200 to 350 ms. So a
reader that was once behind could gain less with a request than the request took.

| Option | Verdict |
| --- | --- |
| Keep the reader open in the door between pages | Not built. The next request goes to another door. |
| **Keep the merger and its pages for 2 s after its last reader** | Done. All doors lead to the same merger. A node keeps eight, and only of whole feeds. |
| Go on until the page is complete through the time of the request | Built, and dropped. When delivery was slow already, it held changes for up to 0.2 s more: the longest waits were 627 to 1,149 ms in four runs, against 612 to 1,205 before. |
| **Go on while the page gains on the present** | Done. A pause of 25 ms ends it, and 0.2 s in any case. |
| **Read a page through the door's own node** | Done. Finding a relay and dialling it took two round trips, and seated one more reader for each page. |
| **Resume without bringing the catalog up to date** | Done, for a whole feed or a partition. That was the surprise: on saturated cores, describing a feed alone took 240 ms in the median, as long as a page. |

The runs below alternate between `e54a40b` and `56ea673`, on a shared 32-core virtual machine with a load of up to 63.

Eight nodes with 200 shards shared four cores, under `audit/run --server ... --seconds 30 --load 3000`. That is too much for
four cores: in all six runs the 1 s check broke, and each time for some other reader too. So they compare, and prove no promise.

| Longest healthy wait in ms, seeds 1, 2 and 3 | Before | After |
| --- | --- | --- |
| Pages | 1,464, 1,723, 2,569 | 1,000, 1,451, 1,025 |
| Lines of the same feed, for comparison | 818, 1,226, 1,005 | 681, 899, 745 |

One more run with all the changes met a load of 18. It kept the promise, with 445 ms for pages and 298 for lines. Four runs
without the last change gave 691 to 1,283 ms.

Twelve nodes with 500 shards on four cores held 600,000 changes of 100 bytes. A reader caught up through random doors, beside
a live one, with 30 ms between pages. Each cell is one run.

| | Before | After |
| --- | --- | --- |
| Changes a second, with pages of 1,000 | 3,100 | 12,800 |
| With pages of 10,000 | 6,200 | 58,300 |
| Median time of a page of 1,000 | 295 ms | 28 ms |
| The first page through each cold door | 452 to 708 ms | 305 to 528 ms |

With a core to itself, a door's first page took 120 to 140 ms, most of it to link lambdas.

## Speed

The target was one reader at 150,000 changes a second. From history the first version gave 290,000, so the door looked
done. Live, with 160,000 writes a second on three nodes, the same reader fell 9 s behind in 20 s. The guess was the
JSON encoding, but the door's thread was at 19% of a core and the collector's at 62%. The JVM options had been chosen for
one of 48 nodes, and here each node held every write.

One run each, on a shared 32-core virtual machine whose load was 20 to 60; the pauses are those of the reader's node.

| Node's JVM | Full collections | All pauses | Reader's worst lag near the end |
| --- | --- | --- | --- |
| Serial, 16 MB young, 96 MB at the start | 83 | 12.5 s | 9.2 s |
| Serial, 64 MB young, 320 MB at the start | 10 | 3.1 s | 0.20 s |
| G1, 32 MB young, 192 MB at the start (as shipped), at normal priority | 0 | 4.4 s | 5.9 s |
| The same, with priority over the machine's other work | 0 | 2.7 s | 0.10 s |
| G1, 96 MB young, 384 MB at the start, with priority | 0 | 1.7 s | 0.08 s |

A run of Serial with 128 MB young met a load of 76, the writers too fell far behind, and it says nothing. So the shipped
options meet the target when the node gets its cores, and a node this busy does better with a larger young generation.

## Readers that stop reading

The door allows 512 open reads, and I had taken that for a bound on memory. It was not one. About 400 clients that asked for a page of 4 MiB and
never took it stopped a default node, since a page left the count before it was sent. With that mended, 510 stalled streams over bulk-loaded changes still
held 1.3 GB: each keeps a batch of up to 1 MiB, its expanded copy and the next. That is more than the heap on a machine of 4 GiB.

| Option | Against it |
| --- | --- |
| Allow fewer readers | Most hold a few KB, and would be refused for nothing. |
| A deadline for a stalled reader | They can all arrive before it. |
| Refuse new readers when the room is full | Stalled readers would then shut out healthy ones. |
| **Pages get shorter, and the stream that has waited longest is ended** | A healthy but quiet stream can be ended too. It resumes from its cursor. |

The same 510 streams now hold 270 to 340 MB, and one that was ended in the middle resumed with all of its 600,000 changes, each once. The other options
were not built.
