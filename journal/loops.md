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
| A loop for each core, each with its own shards, Raft links and mergers | Everything divides, and nothing is shared. | Each loop of a node sends its own messages and wakes the others in every round, however light the round is. By a count of those, about a fifth more CPU at Tidewell with three loops. Not built. |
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

## With the other changes of 0.4.0

Alternating with 8cb17c9 on an idle machine, each commit with its own benchmark tool. The second and third rows are of 9366229a, and the others of 8e704f9c.

| Work | p99 on 8cb17c9, ms | Now | Server cores on 8cb17c9 | Now |
| --- | --- | --- | --- | --- |
| Tidewell, 48 nodes | 47.6 (a noisy host), 34.3, 36.6 | 36.6, 35.6, 36.4 | 6.38, 4.98, 5.54 | **6.27, 5.88, 6.30** |
| Tidewell, 3 nodes | 40.2, 37.1, 37.4 | 28.0, 26.1, 26.6 | 2.64, 2.32, 2.38 | **3.06, 3.07, 3.13** |
| Sixty teams at 600,000 a second | 455, 428, 639 | 84, 88, 58 | 7.95, 7.28, 7.52 | 6.31, 6.35, 6.19 |
| One team at 600,000 a second | 37.1, 27.8, 31.5 | 23.9, 25.2, 22.7 | 5.30, 4.52, 4.91 | 3.40, 3.47, 3.18 |

An earlier series on 48 nodes met a host that kept the CPUs waiting for 94 to 967 s a run: 313, 872 and 36 ms on 8cb17c9, against 268, 1,376 and 150.

One profile of each on 48 nodes showed no single cause of the extra cores. Compressing history takes 10% of the CPU with zstd, against 7.5% with LZ4, and large writes to
sockets go through Netty's pipeline more often.

At 3 million a second on the real disk, the p99 was 86 and 74 ms, and one run did not finish within 50 s. Entries of 4 MiB in place of 1 gave 81, 1,942 and 1,876 ms, so they
were not taken. Why one run in three stalls or collapses is not known.

**Open.** The loop was still about 70% busy at 3 million, so a loop for each core may yet be needed for more. It has not been built or measured.
