# Using a node's cores

**Problem.** One loop did a node's work for every change. With blocks made once it was still 60% busy at 1.8 million writes a second on three
nodes, and full at 3 million. A profile at 1.8 million, on a busy machine, divided it so:

| Work on the loop | Share |
| --- | --- |
| Checking batches | 24% |
| Numbering changes and moving readiness, on all three replicas | 18% |
| Copying and writing to the sockets that it had dialled | 17% |
| Sealing windows, mostly copying receipts for checkpoints that were then not written | 8% |
| Everything else: Raft, proxying, reading for mergers, merging, acknowledging | 33% |

Over half of the checking was one cache miss for each change, on bytes that a socket thread had written and the encoder then fetched once more.

## Options

| Option | For | Against |
| --- | --- | --- |
| A loop for each core, each with its own shards, Raft links and mergers | Everything divides, and nothing is shared. | Each loop of a node sends its own messages and wakes the others in every round, however light the round is. See below. |
| The same, with the loops folded onto one thread and one connection while load is light | No cost when idle. | Needs multiplexed links, a scheduler, a journal and counters for several threads, and a control plane that reaches shards only by message. Not built. |
| Lend a shard to a thread, and have the loop wait only if it touches that shard | The loop never waits. | Every access needs a barrier, and a forgotten one is a data race that no simulation finds. Not built. |
| **The loop keeps the work for each entry and message. Work for each change goes to other cores when there is enough of it.** | A light round wakes nobody. Jobs share nothing, and the simulation runs them in any order. | The loop's own share stays, and is the next ceiling. |

The wait at Tidewell is the number that matters most, and there a hand-off between threads costs about 15 µs, as much as a message.
So the last option was built:

- A batch is checked in the job that sorts and compresses it (`Draft`), after the checksum has pulled it into the cache. A bad batch is left out
  of the block, with the later ones of its session, so nothing is done twice.
- Replicas apply their entries in waves, one entry of each shard (`Applier`). A wave wakes one more thread for each 256 KiB, and the loop takes part.
- Receipts are copied only for a checkpoint that is written.

## What it gained

`workloads/capacity.json` at 3 million writes a second, with data in memory so that the disk has no say. Alternating on an idle machine, c701548 against
f2682f0, 16 + 8 s.

| | Wait p50 of each run, ms | p99 | Loop's CPU |
| --- | --- | --- | --- |
| Before | 6,488 (a disturbed run), 922, 444 | 14,549, 7,406, 3,818 | 71 to 84%, and falling behind |
| After | 91, 55, 56 | 569, 305, 289 | 65 to 75% |

**Wrong guess.** I expected the loop to fall to half. A wave is usually one leader's four shards, so the loop still did two thirds of the applying itself,
and lists that move between cores made applying about 45% dearer in all.
