# What a round costs

**Problem.** With twelve shards, a round of Tidewell on three nodes cost so much that a tick below 4 ms gained nothing. I expected the batch for each writer and shard, with its receipt on three replicas, to be the cause.

All figures are from one virtual machine of 32 cores, in runs where the host withheld under one. [Switches](../experiments/tick/README.md) took turns within a run, unless noted.

## Where it goes

| Cores, at ticks of 2 to 4 ms; separate runs | Twelve shards, three leaders | One log |
| --- | --- | --- |
| Socket threads | 4.3 | 2.1 |
| Loops | 2.5 | 1.4 |
| History | 0.8 | 0.8 |
| Journal | 0.4 | 0.3 |
| Batches a second | 109,000 | 22,000 |

**The guess was wrong.** Two thirds of the socket threads' time was the kernel's `write`, since a worker got a message for each leader. A profile of the loops, from a run on a starved host, was flat:

| Part of a loop's time | Share |
| --- | --- |
| Applying: numbering, readiness and seals | 18 to 22% |
| Batches: taking, passing on, receipts and answers | 12 to 25%, the most on the proxy |
| Merging, LZ4 and fan-out | 11 to 14% |
| Writing to other nodes | 8 to 10% |
| Encoding | 7 to 9% |
| Waking other threads | 5 to 8% |

One batch for a writer and replica set would save four fifths of the batches, so at most 0.4 of 8 cores (computed). It needs sessions that span shards, and was not built.

**The floor** of a round with three leaders is 64 batches read, 64 answers, 240 deliveries, about 24 messages between nodes and three syncs. At 12 µs a write, 7 a read and 150 a sync, that is about 5 ms of CPU, or 1.3 cores at 4 ms (computed).
The changes themselves take about 2 more, with history. The cheapest design below with three leaders takes 5.4.

## What was tried

Three nodes at 4 ms. The mean stages were 3.7 ms to the proxy, 0.7 to the leader, 0.4 to gather and encode, 2.2 to commit and apply, 1.4 to merge and relay, and 1.0 to the worker.

| Design | p50 / p99, ms | Server cores | Verdict |
| --- | --- | --- | --- |
| As it was | 9.0 / 17.3 | 6.64 | |
| **Nodes are written first, and clients eight at a time** | 8.3 / 15.6 | 6.05 | Kept. Appends and acknowledgements had queued behind a thread's 80 writes to readers. |
| Relays wait for the whole round | 9.5 / 18.3 | 5.58 | Cheaper and slower. [One message for a worker](one-frame.md) decides it. |
| Both | 9.4 / 17.4 | 5.67 | |
| Both, and writers are answered every second tick | 9.4 / 17.5 | 5.44 | Not kept: it slows every writer that waits for its answer. |
| One leader for all twelve shards, reached directly; a separate run | 13.3 / 24.6 | 4.19 | Lost again. Its loop was 89% busy. |

`FlushQueue` counts time and not writes: 0.1 ms, or twice what the thread has spent on other work since the last slice. With a fixed eight, a busy loop without socket threads would starve its readers.
On 24 nodes, which have no socket threads, slices made no difference: 21.9 / 42.9 against 22.4 / 41.2 without.

## Straight to the leaders

| Load | Through proxies | Direct |
| --- | --- | --- |
| Three nodes, a tenth of the rate; 2.7 cores withheld | 12.3 / 24.1 on 4.1 cores | 11.9 / 22.4 on 4.5 |
| Three nodes at 4 ms, on two starved hosts | 5.1 to 5.6 cores; 3.7 to 4.4 | 6.8; 4.1. The waits say nothing. |
| [48 separate servers](where-the-time-goes.md), six teams, 20 ms; two runs each | 25.0 / 56 and 22.8 / 40 | 23.0 / 66 and 21.0 / 38 |

It saves one hop: 0.4 ms on one machine, and about 1.5 on separate ones. The p99 did not clearly move. It gives each writer a connection to every leader, and at a short tick nearly a message for each change.
So writers go directly only to a lone leader, where it costs nothing, or with 32 KiB for each, as before. The switch is kept with the experiment.

## What stands in the way

- **8 ms on three nodes.** After the tick a change takes about 7 ms on average, in eight turns of loops that are 60% busy. And [the collector](where-the-time-goes.md) stops one of the nodes 1.5% of the time, for 8 ms or more.
- **15 ms on 48.** Sixteen replica sets each pay for every round. That needs fewer busy logs, and so logs that split by default.
