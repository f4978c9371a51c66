# Thousands of tables, feeds and groups

## The problem

With a group on each of 4,000 tables, 5,000 writes a second waited 6 to 18 s. In a profile of the loop, a third was the search for fences: every checkpoint made every watch of its shard look for its own.
Half was watches that were opened again, each walking all tables. Tables alone would have filled the catalog near 41,000, and on the way to 10,000 a cluster made 44 a second.

## What walked, and what it does now

| Once for each | Walked | Now |
| --- | --- | --- |
| Entry | Every watch of the shard | Only those that were woken, or wait for a stamp |
| Checkpoint | Every watch, for its fence | Only a changed fence does, and it is looked up only for its own feed |
| Change of a quiet table | All partitions that had changed since its reader last heard | The watch knows when it was woken, and reads from there |
| Reader that resumes | The same, and every table | Each table's partitions are linked in their own order too, for 8 more bytes each |
| Reader that comes or goes | Every watcher, to sort their bounds | Watchers are kept by table |
| Second | Every watch and merger, each sending an empty page | 128 watches of a replica, in turn. A merger without news has no heartbeat. |
| Quarter second | Every flow | Those with pages in their ring, or with a sibling |
| Half second | Every group with workers, in one turn of the loop | 32 at a time, on timers that drift apart |
| Second | Every table, for deleted records and drops | The tables that have those |
| Change of the catalog | Every fact, several times; every merger and group; the whole file | The changed facts and the feed's mergers. The file is appended to. |

## Options for idle streams

An idle stream's cursor moves on with empty pages. No promise needs them, but a fresh cursor resumes from memory and outlives old layouts.

| Option | Verdict |
| --- | --- |
| None for idle streams | A cursor could grow older than every layout that is kept. |
| Ever rarer, up to a minute | Changes what small clusters do, and the cost still grows with the streams. |
| One message a link, for all its idle streams | The best, but a new message at three hops, with epochs for each stream. Not built. |
| **A budget for each replica** | Up to 128 watches get one a second as before, and more cost no more. |

With no such pages at all, 119 of 120 random runs passed, and the other found an unrelated bug of [snapshots](latest-values.md).
A second reader of an idle stream used to join the first one's flow at the next empty page. The flow that trails now asks for that page.

## The catalog's file

Only saves that nobody waits for are appended. So a torn or damaged end is the same as a crash a moment earlier, and needs no record of where the file should end. Anything that erases a fact or changes the history replaces the file.

## Figures

From `experiments/many-teams`: three nodes, four streams a table, and 5,000 writes a second, half of them by Zipf's law. Every delivery was checked. On an idle machine of 32 cores, with one shard, in three runs of 12 s:

| Teams | p50, ms | p99, ms | Longest, ms | Cores | Cores without writes |
| --- | --- | --- | --- | --- | --- |
| 5,000 tables, each with a group | 2.1, 2.0, 2.2 | 10.5, 9.5, 11.1 | 40, 35, 37 | 2.8, 2.7, 3.0 | 0.46, 0.46, 0.48 |
| 1,000 feeds of five of those, while 50 tables a second are made | 1.9, 1.9, 1.9 | 7.6, 6.9, 7.2 | 27, 18, 22 | 2.7, 2.7, 2.7 | 0.14, 0.33, 0.14 |

The rest is single runs on a shared machine, with a load of 35 to 100 on 32 cores. With 3,000 tables and groups on twelve shards:

| | p50 | p99 | Groups joined a second, at the end | Cores without writes |
| --- | --- | --- | --- | --- |
| 0.5.0 | 3.8 s | 29 s | 75 | 1.66 |
| Now | 5.3 ms | 36 ms | 484 | 0.37 |

All 65,534 tables were made in 172 s, the last tenth at 383 a second. Each node then held 130 to 140 MB of heap, and all three used 0.05 cores.

Most changes were made together, so their shares are known only from profiles:

- Retention's walk was 140 of 2,300 samples of the loops, all in one turn each second.
- Without writes, a quarter of the loops' time went to groups that worked out the same checkpoint at every tick. With that and retention's walk gone, 1.03 idle cores became 0.46, though on another machine.
- After a node was killed, 60% of the loops' time was readers who walked other tables' partitions. With the links by table it is under 4%.

## What remains

- A worker that has joined costs about 0.1 ms of CPU a second, for a heartbeat every 2.5 s by way of two nodes. One heartbeat for all of a client's workers would remove that.
- When a relay with 6,000 streams is killed, they wait 1.9 to 3.5 s, since flows and mergers open at about 8,000 a second. If one of the two remaining nodes then stalls for half a second, every merger ends and opens again.
  That cost 5.8 s in one run, and is the likely cause of 19 s in another.
- If any table has a retention of its own, retention still walks all written tables once a second.
- Each change of a feed passes over the node's groups once, and each trim over the feeds. Thousands of tables that keep their latest values were not measured.
