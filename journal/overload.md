# Coming back from overload

**Problem.** The first Tidewell run shared its machine with other work and fell behind. That was fair. But it stayed
behind: deliveries ran at 3 to 6 million a second instead of 9, the median wait was 39 s, and the counters showed 45 GB
of history read for 1 GB written.

**Cause.** Rings kept 2 s of pages. Each team that fell off got a history read, a merger and a compressor of its own.
Sixty teams set back by one hiccup made sixty times the work, which kept them behind.

| Option | Verdict |
| --- | --- |
| A longer ring | Taken in part: a page stays while anyone needs it, within a budget. It only moves the cliff. |
| At most a few history reads for each stream | Not built. Slow readers would hold the places while using none of the work. |
| Let the ring wait for its slowest reader | Not built. One slow team would hold back the others. |
| A convoy | Taken. A trailing flow waits, at most 5 s, for one that is racing toward it from under a minute behind. They join and read once. A slow reader is not racing, so nobody waits for it. |

**A second cliff.** In `own-feeds.json` one team starts far behind on 50 streams. Live teams went from a p99 of 36 ms to
2.4 s for three seconds, and there were 212 elections. Two causes were found together. History reads ran flat out on
every node. And the collector answered the burst by growing each heap toward 1 GB, touching every page in advance.
History reads are now paced for each node, and the heap grows only when it must.

**A third cliff: memory.** With a heap of 1 GB, nodes ran out of memory in two cases.

- *Values of 1 MiB* (`faults/stalled-teams.json`) killed a node in three runs of four. My guess was too many trailing
  flows, and a lower limit on them changed nothing. The collector's log showed 416 MB live in a heap of 1,024 MB. With
  regions of 1 MB each value was an array that G1 never moves, and the heap was in pieces. With regions of 4 MB, three
  runs of three survived; with 8 MB, two of two.
- *Three times Tidewell's rate on three nodes, from cold*, killed two nodes in 5 s. A socket thread read up to 48
  messages ahead of the loop whatever their size, and each shard took 8 MiB of backlog. Now it is 512 KiB and 3 MiB. The
  three changes went in together; one run then lasted 45 s, far behind but alive.

With all three, one full run of the stalled teams had a longest wait of 387 ms for the healthy team in its two measured
minutes, and the largest node reached 1,025 MB.

## The convoy did not hold

At three times Tidewell's rate on three nodes, sixty teams that a cold start had set back never came back. With the writes
stopped they got 3 to 4 million deliveries a second in all, which is the pace of history with nothing shared. Three things
broke the convoy. A trailing flow ran at the pace of its fastest member, so equal readers fell off it by jitter alone. Flows
that waited for one behind held all 48 places, so the one behind could not start. And each trailing flow took memory from
the live rings, which threw off more readers.

| Option | Verdict |
| --- | --- |
| Spill pages that someone still needs to a scratch file | Not built. It needs no convoy, but writes beside the journal just when the node is overloaded, and does so for readers who have stalled for good. |
| Wait for the slowest member for a fixed time | Not built. A reader with a small buffer is always about to take a page, and would hold the others for ever. |
| Wait as long as the flow still gives more than reading alone would | Taken. Each page earns the time that it would have taken if every reader that is behind had its own share of the pace. |

With that, the hindmost starts first and the others wait without a flow until it reaches them. Rings of live flows have their
own budget. Measured on a busy machine: 54 teams that joined 15 to 20 s behind, at half Tidewell's rate, were all live 10.2 s
after the first had joined, and the nodes merged each change 3.1 times, live reading included.

Two mistakes of mine showed up on the way. A turn of 1 s was counted from a flow's opening, so under a slow pace flows
replaced each other before any had a page; it now counts from the first page. And live readers were charged to the pace without
waiting, which could starve all others; they are no longer charged.

## Live readers first

Under `faults/stalled-teams` the healthy team waited 1.3 to 2.7 s at the start, and when a late team joined, live teams had a
p99 of 165 to 344 ms for a second. I blamed the nodes for both. They did have a flaw: a slice of history was paced only after
it had been merged, and a live reader of large values queued behind readers that were far back. Slices now wait before they
are merged, and a reader within 1.5 s of the end passes the queue.

That cured neither figure. Most of both was the benchmark's own JVM, which holds all teams. Single runs on a busy machine:

| | Before | After | The change to the benchmark |
| --- | --- | --- | --- |
| Stalled teams: the healthy team's longest wait at the start | 2,736 ms | 201 ms | A heap that is touched beforehand, and need not grow |
| 24 nodes: live p99 in the second in which a late team joins | 165 ms | 70 ms | Compiled code is kept when the late team takes a new path |

The nodes' heaps were also changed between the two runs of the first row; see [jvm](jvm.md).

## Kafka clients that stall

The Kafka door bounded each connection, and not their sum, like [the HTTP door](http.md#readers-that-stop-reading). Single runs with a heap of 1 GB:

| Clients | 8 MiB for each connection | **Bounds for the node, which drop the client that has stalled longest** |
| --- | --- | --- |
| Consumers that fetch history and stall | The node stopped at about 270. | 600 took 1,105 MB resident, and a healthy fetch 3 ms. |
| Producers that stop 7 MiB into a request | 200 took 1,618 MB resident. | 600 took 611 MB. |

The price is that healthy consumers get about 140 KB a fetch while stalled ones crowd the node, for up to 30 s. No other design was built.
