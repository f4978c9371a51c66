# Thousands of tables, feeds and groups

## The problem

With a group on each of 4,000 tables, 5,000 writes a second waited 4 to 34 s on 0.6.1, and the tables took 74 s to make. The catalog's 4 MiB ended well before the
documented 65,534 tables. A table of 6 million partitions ended all three nodes of 128 MB after about 750,000 writes, which was seen again before any change.

## What walked, and what it does now

| Once for each | Walked | Now |
| --- | --- | --- |
| Entry | Every watch of the shard | Those that were woken, or wait for a stamp |
| Checkpoint of a group | Every watch, for its fence | None. A watch looks for its fence when it next has something to send. |
| Search of registers or facts by prefix | All later keys, since a stream over `tailMap` first asks for its size | What it finds |
| Reader that comes or goes | Every watcher, to sort their bounds | Watchers are kept by table. |
| Second | Every watch and merger, each sending an empty page | 128 watches of a replica, in turn. A merger without news has no heartbeat. |
| Quarter second | Every flow | Those that hold pages or trail another |
| Half second | Every group with workers, in one turn of the loop | 32 at a time, on timers that drift apart. A group is judged again only after a report or a write. |
| Change of the catalog | Every fact, several times; every merger, group, topic and kept table; the whole file | The changed facts, and what is filed under their feed. New tables and feeds are appended to the file. |
| Second, with a table's own retention, a size limit or an earlier recovery | Every written table, on each replica | The tables that have changed, or have a size of their own |
| End of a file | Every table that keeps latest values, with all flushes begun at once | 32 reviews each 5 ms, and four rewrites of a kind for each shard |

`Watchers`, `Ticker` and the ideas for flows and heartbeats come from the set-aside commit 27879dc0. Its links by table were not needed, since the readiness tree passes over other tables.

## Figures

`workloads/many-teams` has three nodes of 2 GB with twelve shards, four streams a table, and 5,000 writes a second, half of them by Zipf's law. Every delivery was checked.
Two clusters shared a machine of 32 cores, with 16 cores each. The measured part lasted 10 or 12 s.

| Teams | Build | p50, ms | p99, ms | Longest, ms | Cores | Cores without writes |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 tables, a group on each | 4f1ee083 | 6.1, 6.0, 5.8 | 14.8, 14.2, 13.1 | 55, 46, 40 | 2.8, 2.7, 2.5 | 0.36, 0.41, 0.40 |
| The same, one run on 10 cores* | 0.6.1 | 10,707 | 75,170 | 104,202 | 3.0 | 0.68 |
| 1,000 feeds of five of 5,000 tables, while 50 tables a second are made | 4f1ee083 | 6.3, 6.0, 5.8 | 15.3, 15.3, 13.1 | 43, 38, 35 | 2.9, 2.8, 2.6 | 0.29, 0.28, 0.30 |
| 1,000 tables, a group on each | 0.6.1 | 22.5*, 7.1, 7.3 | 161*, 80, 93 | 349*, 134, 126 | 2.5*, 2.0, 2.1 | 0.31*, 0.23, 0.29 |
| | d57d1d21 | 7.4*, 5.5, 5.4 | 26*, 13, 12 | 97*, 50, 44 | 3.0*, 2.3, 2.3 | 0.37*, 0.25, 0.26 |
| 1,000 feeds of five of 1,000 tables | 0.6.1 | 18.6*, 10.7, 10.9 | 183*, 79, 90 | 294*, 113, 135 | 2.9*, 2.3, 2.4 | 0.24*, 0.22, 0.21 |
| | d57d1d21 | 8.3*, 6.1, 6.4 | 41*, 15, 19 | 88*, 49, 61 | 3.6*, 3.0, 3.2 | 0.32*, 0.28, 0.31 |

\* The host took cores away: `vcpu_wait_s` was 90 for 0.6.1's first round, and 538 for the round that held the other marked runs. It was 1.1 or less in all the rest.

**At 1,000 teams the nodes use 10 to 35% more CPU than 0.6.1.** The builds differ in much else, and the cause was not traced.

5,000 tables took 16 to 17 s, against 91 s* on 0.6.1. The rate does not fall: of 50,000, the last tenth came at 509 a second*. Changes of the catalog still commit one at a time, so a sync sets that rate.
On three busy cores all 65,534 tables were made in 227 s. Each node then held 190 to 196 MB, and all three used 0.04 cores.

**Ten times the size has no figure.** 50,000 tables were made in 169 s, their groups joined in 77 s, and the first writes took 69 s. The run's limit of 370 s then ended it, on the starved host.
Its workers' heartbeats alone would be 20,000 requests a second for three loops, so it would probably miss.

Most changes were made together, so their own shares are known only from profiles, each of one run on three busy cores:

- While tables that keep latest values were made, 18% of the samples listed the compacted topics, 18% reviewed every kept table, and 9% rewrote the catalog's file. Without those three, the last tenth of
  3,000 such tables came at 172 and 226 a second, where it had been 86.
- With 5,000 groups, no single step of the loops now takes over 4%. Groups' ticks, heartbeats and checkpoints together take about a quarter.

`IdleTeamsTest` counts visits, allocated bytes and written bytes beside 2,000 idle tables. Five of its tests failed as they should with the walks put back: of watches, flows, facts,
the file and retained tables. For watches that was 5.2 million visits, where 30,000 are allowed. No test counts the compactor's turns or the groups' ticks.

## Options for idle streams

An idle stream's cursor moves on with empty pages. No promise needs them, but a fresh cursor resumes from memory and outlives old layouts.

| Option | Verdict |
| --- | --- |
| None for idle streams | A cursor could grow older than every layout that is kept. |
| One message a link, for all its idle streams | The best, but a new message at three hops, with epochs for each stream. Not built. |
| **A budget for each replica** | Up to 128 watches get one a second as before, and more cost no more. With 5,000 tables an idle cursor moves about every 40 s, by arithmetic. |

## Partitions that do not fit

A written partition takes about 100 bytes on each replica, for good.

| Option | Verdict |
| --- | --- |
| Count all tables' partitions against the heap at creation | Built and landed first, and wrong. It refused 1,024 sparse tables of 5,000 partitions on 256 MB, which 0.6.1 holds. I changed `AllLimitsTest` and `LongestListingsTest` to fit it, and then had to put them back. |
| A final error for a first write that finds no room | Not built. It would fail the other writes of the batch, and an intake cannot give up a round that it has committed. |
| **Treat a full heap as a full disk** | Every frontend already knows `DISK_FULL`, and nothing is lost. Writes to written partitions go on, unless they wait behind a refused one of their writer. |
| **Refuse a table that could take a whole heap by itself** | It stops the plain mistake when it is cheap to mend. |

On 128 MB, a table of 1.3 million partitions stopped at 451,494 written ones, with 74 to 83 MB live. No node ended, and the status named the heap. The Java writer then waits without an error, as it does for a disk.
A drain or lost nodes can still put more partitions on a node than it has room for, since only writes are refused.

## An idle partition without heap: a design, not built

The set-aside index (its `idle-partitions.md`) held ten million partitions in 256 MB, but replaced the readiness tree. This would keep the tree:

1. A branch that spans 4,096 ids, and has not changed since the oldest window in memory, becomes a **cold leaf**. That keeps its lowest and highest id, its sum of changes and its latest position, which is all that a
   `Walk` asks of a subtree that it passes over. Ten million partitions are then 2,500 leaves.
2. The ends under a cold leaf are one immutable, checksummed page in a file beside the history. A checkpoint and a file's header name pages, and list only warm ends. The log says when leaves go cold, so that replicas agree.
3. A walk that must enter a cold leaf is behind memory already, so it takes the path of history reads, which may wait.
4. An entry that writes under a cold leaf pauses applying until the page is read. The read can begin when the entry is logged.

Its weak side is random writes to all ten million: each warms 4,096 ends, and rewrites them later. That needs layers of changed ends above the pages, which is the set-aside design. Copying, repair, salvage and moves must
all learn of the new files. None of it was tried.

## What remains

- **A worker that has joined is not free.** It sends a heartbeat every 2.5 s by way of two nodes, so 5,000 idle groups take about 0.4 cores. One heartbeat for all of a client's workers would remove most of that.
- **Thousands of written tables that keep latest values are slow** while files end often, since each has a file in each shard. With 3,000 such tables, a retention of 2 minutes and three cores for everything, the p99 was 3.9 s
  before the turns, and 1.9 s and 0.2 s after. The first two runs were profiled throughout. It was not measured on a quiet machine.
- A drop still passes over all feeds and rewrites the catalog's file, and each trim passes over the feeds and kept tables.
- Each second still visits the tables that have a size of their own, deleted records, or compacted rows that will expire.
- Killing a node under this load, and idle HTTP and Kafka readers, were not measured.
