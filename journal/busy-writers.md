# The highest rate, and writers that are behind

**Problem.** Three nodes held 150,000 writes a second, but not 300,000: from cold they fell to about 135,000 and stayed
there. At 450,000 a node ran out of memory. Kafka holds 300,000 with fsync on the same machine.

**What the profile showed.** The nodes were not short of CPU for writes. They were receiving, checking and refusing the same
megabytes again and again. Each of 768 lanes (64 writers, 12 shards) could have 4 MiB on its way, against room for 3 MiB in
each shard. One refusal made the rest of the lane out of order, and all of it was sent again.

| Option | Verdict |
| --- | --- |
| A larger backlog in the shard | No. 768 lanes can bring 3 GB. |
| Credit from leader to gateway to writer | Not built. It needs state for each lane at each hop, and a new protocol. |
| A window in the writer that follows the round trip, as in TCP Vegas | Taken. 16 KiB to 4 MiB; it doubles while answers are quick and halves while they are slow. Old nodes need no change. |

With it the write path took 550,000 to 600,000 a second at once, and the readers became the limit (see
[overload](overload.md)). Each step below is a single run on a busy machine, of `speed/highest-rate` with a top of 750,000.

| Step | What happened |
| --- | --- |
| The window, with "slow" at twice the quickest answer and 40 ms | About 550,000. The loop spent a fifth of its time compressing pages. |
| Pages over 32 KiB compressed on a worker | Each rise in load stalled the nodes for seconds, after which they took up to 960,000. |
| No deoptimisation, and a heap that is touched in advance (see [jvm](jvm.md)) | No stalls. About 730,000, with the p99 climbing past 2 s, though the loops averaged 70%. |
| "Slow" at 120 ms | 750,000 held, p99 561 ms. |
| Sockets that the node dialled on a thread of their own, at 900,000 | Not held; about 750,000 as before, on a machine with no idle core. Left out, as it adds a hop to every commit. |

That one run flattered it. With default settings on an idle machine, 750,000 failed three times of three (p99 3.4 to 6.8 s),
660,000 held twice, and 600,000 all three times. The run above had a tick of 10 ms, a larger heap and only 15 s at the top; I
did not find out which of these mattered.

Commit `4c79be8` has a p99 under 1 s at 750,000 in two runs of three, and so has 0.2.0 when the two alternate on one machine
([the figures](runs-of-030.md#the-highest-rate)). Runs on different machines had suggested a regression, 16 to 22 s
against 3 to 7. This near the ceiling, one commit gives 0.4 s and 18 s, and only alternating runs can be compared.

**Wrong guess.** I took 40 ms for a generous sign of a queue. But a busy loop's turn takes 10 ms or more and a write needs
seven of them, so every window shrank to its least, and the lanes of the hottest shards starved with CPU to spare.

**Cheaper batches.** At Tidewell's rate a batch holds one change, and remembering it cost more than storing it: a linked map,
a boxed key, a deque and a receipt, each a cache miss, and an acknowledgement built on followers too. Receipts are now rows
of numbers in one array for each lane, and only the leader builds answers. Lanes went from 3.8% of three nodes' samples to
2.5% of a smaller whole. A lane also spaces its small batches, about three to a round trip, so a shard that is behind gets
fewer and larger ones.

**The ceiling.** It is CPU, on the loop: every node applies every change on one thread. At 750,000 the three loops used 2.1
cores, of which applying was 42%, copying into the journal 8%, and writing to other nodes 15%. The busiest has little left. The
disk is not near: it overwrote and synced 1.9 GB a second, and the journals and history files need about 0.75. The clients,
on the same machine, took 14 cores. To go further, shards would have to be applied on several threads.

**Compression** was 7% of the nodes' CPU at Tidewell. LZ4 at acceleration 2 ran at 663 MB/s against 527, for 1% more bytes.
It was left, since only the native library offers it and replicas must write the same history files.

## A rare write

A lane needs a stamp from its shard before its first batch. In `idle` there are 6,144 lanes for 1,500 writes, so nearly every
write paid a second round trip.

| Option | Verdict |
| --- | --- |
| Send the first batch with no stamp | Safe, but refused by any shard that has ever forgotten a lane. It would speed up benchmarks and no old cluster. |
| Guess the stamp from a clock | A wrong guess and a retry together give an error that today cannot happen. |
| Open all lanes 0.1 s after a writer's first write, and again before they lapse | Taken, up to 128 shards. No rule changes. |
