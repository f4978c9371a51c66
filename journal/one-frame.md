# One message for a worker's streams

**Problem.** On Tidewell, 2,140 of a round's 2,300 messages were pages: one for each worker and stream. At a tick of 2 ms they filled the machine.
Relays also waited for every stream of the last two rounds, which cost 1.2 ms at light load.

**What is built.** All pages that a link is given in a turn of the loop go in one `Deliver`. A flow gives a page to its subscribers in a row, so links that get the same pages
arrive at the same list without any record of who reads alike (`PageBatch`). That list is encoded once (`PageList`), and only the subscriptions' ids differ. A receiver copies each page
out of the message, or a stream that is held at a hand-off would keep all its neighbours' bytes in memory. Credit needed no change: it returns once in half a window.

## Each step

All are single runs, with every delivery checked.

| Step | Measured | Before | After |
| --- | --- | --- | --- |
| One message a link | A quiet machine of 32 cores: three nodes, one log, 3 ms. From merged to sent. Live blocks lost their zstd in between, so this is not its gain alone. | 1.14 ms | 0.69 ms |
| Encoded once | A crowded machine, at a fifth of the rate and 10 ms, which gives the rounds of 2 ms. Server CPU for a round, and the part that encodes messages. | 11.2, 11.6 ms; 1.15, 1.18 | 10.4 ms; 0.67 |
| Less work for each page in the client | The same runs, client CPU for a round | 12.3, 12.9 ms | 13.0 ms: no gain |
| Relays wait for nothing | The quiet machine: 48 nodes, 16 logs, 10 ms. p50 / p99, and cores of servers and clients. | 13.9 / 22.9 ms, 8.9 + 4.4 | 12.4 / 20.9 ms, 8.4 + 4.7 |

**The wrong guess** was that a relay must wait for a round, or pay a socket write for each worker and replica set. The first design waited more cleverly: only for shards that had had changes in 16 rounds running,
told by their stamps. Not waiting at all shortened the way from merger to socket from 1.61 to 0.75 ms, and from there to the consumer from 1.47 to 1.05. Presumably what arrives while a relay writes makes its next message, and
clients work on the early pages meanwhile. Clients paid 0.3 cores. TLS, and relays with many hundreds of workers, were not timed.

## What did not help

On the quiet machine. The patches are in `experiments/read-path` of 27879dc0.

| Three nodes, one log, 2 ms | p50 / p99, ms | Cores of servers and clients | Merged, sent, delivered: mean ms |
| --- | --- | --- | --- |
| As built, two runs | 6.1 / 13.4; 5.5 / 11.5 | 6.2 + 7.6; 5.7 + 7.1 | 0.21, 0.36, 1.37; 0.19, 0.31, 1.12 |
| Pages without LZ4, at 2.2 GB a second for 1.3 | 6.0 / 12.9 | 6.4 + 7.3 | 0.17, 0.32, 1.10 |
| Pages compressed on three threads, and rings of 1 MiB | 6.5 / 13.2 | 6.4 + 8.0 | 0.38, 0.39, 1.26 |
| Six socket threads for three | 5.9 / 12.9 | 6.4 + 7.3 | 0.28, 0.40, 1.26 |

On 48 nodes, ten readers to a relay in place of 32 gave 13.6 / 23.3 ms on 10.0 cores, against 13.9 / 22.9 on 8.9.

Compressing a worker's pages as one block was not built. It would make a slow stream keep the others' bytes, and leaving out LZ4 altogether gained no time.

## What is left

From the apply to the consumer a change now takes 1.6 to 1.9 ms. In the profile of the crowded machine, a round's socket writes take 2.0 ms of CPU, which is the floor for 240 workers.
Visiting 1,920 subscribers takes 0.7, encoding 0.7 and merging 0.5. The visits could go if workers that keep up were moved as one party, with one position.
Most of the last stage is spent in the benchmark's clients, where twenty workers share a thread.

## Three leaders, and the relay that waits after all

All of the above was timed on 27879dc0, where three nodes had one log. With twelve shards on three leaders, a relay that waits for nothing writes to each worker up to three times a round.
So two ways of waiting were built, both with `Gather`. They took turns every 0.4 s within a run (`experiments/read-path/switches.patch`), since the host withheld up to seven cores and separate runs differed by more
than any change. Figures are medians of eight to ten slices' own p50 / p99 in ms, then cores of servers and clients. Tidewell, one run a row, every delivery checked.

| Cluster and tick | No waiting | For the usual number of leaders | **For the usual number of streams** |
| --- | --- | --- | --- |
| 3 nodes, 3 ms; 2 cores withheld | 18.2 / 35.9, 7.7 + 7.9 | 16.7 / 30.0, 7.1 + 7.6 | 16.9 / 33.5, 6.7 + 7.0 |
| 3 nodes, 6 ms | 11.5 / 22.2, 5.4 + 6.2 | 11.9 / 21.7, 4.7 + 5.7 | 12.1 / 20.8, 5.0 + 5.8 |
| 48 nodes, 12 ms; 1.2 withheld | 20.2 / 44.2, 14.0 + 6.0 | 19.0 / 35.2, 13.7 + 5.7 | 18.9 / 33.8, 13.4 + 5.8 |
| 3 nodes and one log, 3 ms | 10.1 / 17.7, 5.5 + 6.6 | 10.5 / 20.3, 5.7 + 6.7 | 10.3 / 18.7, 5.6 + 6.6 |
| 3 nodes, a tenth of the rate, 2 ms; the readers' two threads were full | 17.9 / 79, 5.7 + 2.6 | 11.7 / 40, 4.8 + 2.6 | 12.5 / 34, 4.5 + 2.4 |

Waiting wins wherever there are several leaders and many readers. Streams with few readers, which have [shortcuts](shortcuts.md), wait for nothing.
Empty pages are not counted: one heartbeat between two rounds looked like a round of one stream, and the relay then waited for nothing for eight rounds.

The port itself could not be timed apart from the host. In three pairs against the commit before, with 3 to 7 cores withheld, the p99 on three nodes went from 87, 58 and 38 ms to 62, 40 and 52.

## The floor

Mean ms of the read side's stages on one machine, in the second and fourth runs above, over all three modes.

| Stage | Three leaders | One log | Floor, computed | What the floor is |
| --- | --- | --- | --- | --- |
| Merged | 0.44 | 0.91 | 0.1 to 0.3 | LZ4 for a round's changes, on each leader |
| At the relay | 0.67 | 0.88 | 0.1 | One hop on loopback |
| Sent | 0.55 | 0.32 | 0 | |
| Delivered | 1.38 | 1.18 | 0.5 | Half of a socket thread's 27 writes of 14 µs, and half of a client thread's 20 reads and their LZ4 |
| All | 3.0 | 3.3 | 0.7 to 0.9 | |

A profile at 450 changes a round, with three leaders and no waiting, on a crowded machine, gave these ms of CPU for a round. Servers: socket writes 5.1, encoding 1.3, visiting subscribers 1.2, merging 0.6, and shards' subscriptions 0.3.
Readers: LZ4 3.7, the benchmark's checks about 5, decoding 2.6, socket reads 1.8, and the library's subscriptions and inbox 1.6. Most of the last three is cache misses. So no one step is left that is worth more than about 0.3 ms of the wait.

## Later, and beside 0.6.1

With the later write path, switches within a run gave the opposite for waiting relays on a quiet host: 9.4 / 17.4 ms on 5.7 cores against 8.3 / 15.6 on 6.1 with three nodes, and 21.9 / 42.9 against 20.9 / 37.9 with 24.
So waiting costs about 1 ms while cores are idle, and gains when they are short. It was left on. Tying it to the load is still to be tried.

These pairs are of the whole build (24eca7fa or a9128433), not of the read side alone, with default settings and 5 to 9 s measured. Each cell is p50 / p99 in ms, then server cores. The host withheld 0 to 6 cores, and the side that
lost more mostly did worse.

| Workload | 0.6.1 | Now | Host |
| --- | --- | --- | --- |
| `speed/own-layout` | 200 / 428, 4.3 | 12.6 / 25, 4.8 | Far worse for 0.6.1, so no comparison |
| `speed/large-values` | 18.6 / 38, 4.5 | 7.3 / 21, 5.1 | Worse for 0.6.1 |
| HTTP workers, a tenth of the rate | 59 / 111, 12.7 | 55 / 97, 9.2 | Worse for 0.6.1 |
| `speed/huge-values`, twice | 24 / 74, 1.6; 29 / 75, 2.1 | 24 / 91, 1.8; 22 / 58, 1.7 | |
| TLS | 18.8 / 31, 4.2 | 14.9 / 29, 5.4 | Worse now |
| `own-feeds`, live teams | 24 / 67, 8.3 | 34 / 119, 13.4 | Worse now |
| The same | 61 / 315, 13.5 | 26 / 155, 12.8 | Bad for both |
| Its quiet feed, in those two pairs | 25 / 94; 80 / 467 | 42 / 158; 33 / 198 | |
| `idle`, before quiet crowds were kept from shortcuts | 9.2 / 29, 1.40 | 12.0 / 41, 1.85 | Worse now |
| `speed/catch-up`, the late team's p99 in s | 4.4; 4.7; 5.1 | **6.6; 7.9; 7.1** | Worse now, but alike in the third |
| The live team's p99 beside it | 33; 29; 39 | **179; 83; 46** | |

**Catching up is slower in all three pairs, and that was not traced.** A guess: `HistoryRate` lets the live wait rise by half a tick, so a shorter tick lowers the pace. `idle` was not timed again after the fix.
