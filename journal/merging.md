# What merging, relays and adaptive batching cost

Three choices on the read and write paths, each built both ways. Every delivery of every run was checked.

## The stamp merge against a vector cursor

A stream draws on several shards. The stamp merge gives it one order, so a change waits until every shard of the stream has
closed its stamp. The question was what that wait costs, and what the order buys.

| Option | How it works |
| --- | --- |
| Stamp merge | Emits up to the least closed stamp, and asks lagging shards to close. A cursor is one point. |
| Vector cursor | Emits each shard's changes as they come. A cursor has a point for each shard. |
| Stamp merge, closing early | A leader that takes a lone change closes its other watched shards in the same commit. |

The last two are patches to `ae0e871`, in [experiments/vector-cursor](../experiments/vector-cursor/README.md) with the
commands. All runs have 48 nodes in 16 cells, and 96 shards. The default of 32 streams gives a stream 3 shards in one cell.
With 4 streams it has 24 shards in 4 cells, and with one stream all 96.

### Healthy

One run for each figure, on an otherwise idle 32-core AMD EPYC virtual machine. Gaps of a few milliseconds at p99 are noise.

`tidewell.json`, 10 measured seconds:

| Shards a stream | Option | p50, ms | p99, ms | Cores, servers + clients | Pages merged a second | Largest cursor, bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | Stamp | 23.8 | 42 | 7.4 + 3.8 | 1,616 | 36 |
| | Vector | 24.2 | 38 | 7.3 + 4.1 | 1,607 | 42 |
| 24 | Stamp | 22.9 | 36 | 5.9 + 3.5 | 200 | 36 |
| | Vector | 22.0 | 35 | 6.9 + 4.1 | 588 | 146 |
| 96 | Stamp | 26.5 | 41 | 5.8 + 3.5 | 150 | 36 |
| | Vector | 24.4 | 39 | 6.3 + 3.8 | 232 | 335 |

Under load every shard commits in every tick with the same stamp, so the merge has little to wait for. The vector gains at
most 2 ms at the median. On wide streams it makes more and smaller pages, and takes 8 to 18% more CPU.

`idle.json`, about 300 lone changes in 30 s. The three options ran at the same time, on ten cores each.

| Shards a stream | p50, ms: stamp, closing early, vector | p99, ms | Server cores | Vector's largest cursor, bytes |
| --- | --- | --- | --- | --- |
| 3 | 7.3, 6.0, 5.3 | 43, 38, 39 | 0.85, 0.86, 0.82 | 40 |
| 24 | 8.7, 8.8, 5.6 | 40, 39, 35 | 0.89, 0.87, 0.74 | 147 |
| 96 | 10.4, 10.4, 5.6 | 40, 42, 43 | 1.15, 1.14, 0.71 | 469 |

**Here the vector wins**, by 2 to 5 ms at the median. The stamp merge needs a second commit, of an empty entry in each other
shard of the stream. Closing early wins back two thirds of that in the default layout, and nothing across cells. Runs on a
busy machine agreed for 3 shards: 8.8 and 8.6 ms, 7.2 ms closing early, and 6.7 ms twice for the vector. The p99 is about
40 ms with every option, so the merge is not its cause.

### Through faults

A fifth of Tidewell's writes, read by four teams at each width in the same run, on 12 cores of a busy machine. The figures
are the share of deliveries that waited over 500 ms, among the writes that were due while the fault lasted. Two runs each.

| Fault | Option | 3 shards | 24 shards | 96 shards | Longest wait |
| --- | --- | --- | --- | --- | --- |
| A cell's leader is killed | Stamp | 0 | 0 | 0 | 166 ms |
| | Vector | 0 | 0 | 0 | 171 ms |
| A cell's leader is paused for 3 s | Stamp | 1.0% | 4.2 to 4.9% | 15 to 17% | 1,090 ms |
| | Vector | 0.9% | 0.8 to 0.9% | 0.8 to 0.9% | 950 ms |
| A cell has no majority for 5 s | Stamp | 6.1 to 7.7% | 26 to 27% | 99.5 to 100% | 5.7 s |
| | Vector | 6.1 to 6.3% | 6.0 to 6.3% | 6.0 to 6.3% | 5.2 s |

**The vector wins clearly on streams that span cells.** A cell takes a sixteenth of the writes, 6.25%, and those cannot be
saved under either option. The vector delays only them. The stamp merge delays every stream that touches the cell. No mend can
change that and keep the order: a shard without a majority may have committed a change below the stamp that others wait at.

The vector does not help when the merging node itself is paused. In five such pauses for each option, the longest wait of the
96-shard stream was 0.9 to 1.8 s with both.

### Resuming

With the vector, readers stopped inside pages, reconnected and rewound while each of six nodes was killed in turn. Both runs
passed, with 515,690 deliveries each. With a fault planted in the cursor inside a page, the same run reported lost changes.

One run of the vector failed, with 32 streams at 0.3 of Tidewell's rate on 12 cores of the busy machine. It fell behind in the
cold start and had not caught up 60 s after the last write. The generator spent 9.5 s in garbage collection. The stamp merge
fell 7 s behind in the same start, and recovered. We did not find out whether the patch or the machine was the cause.

### What the vector would still need

The patch adds about 350 lines and removes 260. It leaves out the following, which we judged from the code and did not build.

| Part | What it would take |
| --- | --- |
| Moves and resizes | A hand-off is one stamp today. A vector must name its shards and layout, and every shard must be stopped at the cut, so the wait for the slowest returns at each move. |
| Groups | Checkpoints grow with the shards. Two of them may have no order, so "is this report newer?" becomes a merge of vectors. |
| Kafka door | An offset is a change's number in one order that every node agrees on. Without one, the door needs a Kafka partition for each shard, or the stamp merge beside the vector. |
| HTTP door, `tail` | A cursor with each change would be up to 626 characters at 96 shards, instead of 48, and cursors would not sort. |
| Readers | Two readers, or one that rewinds, see different orders across shards. A stalled shard needs a new kind of notice. |

### Wrong guesses

- We first let 96 one-shard streams stand in for a vector, and concluded that the merge cost nothing. That tried neither lone
  changes nor streams that span cells, which is where it does.
- We put a vector at 36 bytes a shard. Written as steps from shard to shard, it takes 3 to 5. Size is a weak argument against it.
- We expected a merge over 16 cells to wait much longer for the slowest. On one machine, with one disk and one clock, it cost 2 ms.
  Separate machines may show more; the vector was not run on them.

### Why the stamp merge stays

In the default layout a stream lies in one cell, whose shards commit together and fail together. There the vector gains 2 ms on
a lone change, and nothing under load or through faults. For that it gives up the one order on which moves, groups and Kafka
offsets rest. A reader who must keep going while a cell is down should read streams that each lie in one cell, not the whole feed.

## Relays against direct subscriptions

This comparison and the next ran on 48 one-core servers with clients on other machines, as in
[Earlier figures](earlier-figures.md). Each row is one run of 20 to 30 measured seconds. Like runs differ by up to a factor
of 2.6 at p99, so only large gaps count.

Tidewell in full, with [direct.patch](../experiments/direct-subscriptions/README.md). All three rows are from one commit.

| | p50 | p99 | Longest | Server cores | Client cores | Most links on a node |
| --- | --- | --- | --- | --- | --- | --- |
| Direct | 53 ms | 256 ms | 455 ms | 7.0 | 8.6 | 177 |
| Relays, same machines | 40 ms | 153 ms | 340 ms | 7.9 | 8.0 | 124 |
| Relays, other machines | 46 ms | 391 ms | 1,106 ms | 7.4 | 7.6 | 129 |

This is close. Direct subscriptions took 6 to 11% less server CPU, and 8 to
13% more client CPU. Their p99 lies between the two runs with relays. Relays stay for their lower median, and because a worker
needs one connection for each district. Direct subscriptions were not run on more than 48 nodes.

## Adaptive against fixed batching

`idle.json`, at 10 writes a second, with [fixed.patch](../experiments/fixed-batching/README.md). The two ran at the same time on
different machines, and each timed about 250 writes.

| | p50 | p99 | Server cores |
| --- | --- | --- | --- |
| Adaptive | 38 ms | 81 ms | 1.24 |
| Fixed | 52 ms | 86 ms | 1.18 |

Sending a lone change at once saves 14 ms at the median for about the same CPU, so it stays. On these machines both miss the
idle targets of 25 ms and one core. Fixed batching was not run under load, where a busy sender waits for the tick either way.
