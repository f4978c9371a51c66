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

**Still open.** In that run's warm-up, while 236 stalled workers first filled their buffers, the healthy team waited
1.3 s; in an earlier run on a busier machine, 8.6 s. Nothing gives a live reader's pages priority over those of a reader
that is behind.
