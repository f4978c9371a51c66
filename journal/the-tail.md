# What makes the p99

**Problem.** With one log, Tidewell on three nodes had a median of 6 to 7 ms and a p99 of 13 to 14. The aims were 8 ms on 4 cores, 15 ms on 8 with 48 nodes, and 5 ms at a tenth of the rate. None is met.

Figures are from virtual machines of 32 cores. Two runs of one build differ by more than most changes gain, so [switches](../experiments/wait/README.md) took turns each second within a run.
Such figures are medians of five or six seconds' own p50 and p99. In about half of all runs the host withheld 2 to 17 cores, and those are left out unless noted.

## A round

Milliseconds after the tick's start, p50 / p99, before the changes below. A change has already waited up to one tick, and 0.4 ms for the benchmark's generator.

| | 3 nodes, 3 ms | 48 nodes, 10 ms, relays holding | A tenth, 12 teams, 2 ms |
| --- | --- | --- | --- |
| A writer sends | 0.2 / 1.8 | 0.3 / 2.4 | 0.2 / 1.9 |
| The proxy's loop has it | 0.8 / 2.5 | 0.8 / 3.2 | 0.5 / 1.9 |
| The round goes on | 1.3 / 2.9 | 1.4 / 5.6 | 1.2 / 2.0 |
| Proposed | 1.7 / 3.1 | 2.8 / 8.6 | 1.2 / 2.0 |
| Committed; of which one sync | 3.3 / 6.9; 0.4 / 3.1 | 5.0 / 11.2; 1.2 / 3.1 | 1.9 / 5.0; 0.3 / 0.9 |
| Applied and merged | 3.8 / 7.5 | 5.2 / 11.3 | 2.1 / 5.3 |
| Delivered | 5.2 / 10.7 | 8.2 / 15.7 | 2.7 / 6.5 |

The first four rows are taken modulo the tick, so their p99 is too low. **The floor of this design** is a tick and the median round: 8.6 ms on three nodes with no tail at all, and about 18 on 48 (computed).
Both profiles are flat. On three nodes the largest parts are socket writes in the kernel (18%) and history's zstd (12%). On 48, threads wait 4.5 cores' worth for a core, since all work comes at once.

## Wrong guess: the collector

Nodes pause for 3 to 11 ms, together about once a second. With young generations of 20 GB there was no pause, and the p99 at 2 ms was still 13.0 ms.

## Threads that wait beside idle cores

The journal's thread and the socket threads waited about 0.1 ms for a core at each wake-up, with half of the machine idle. History compresses a window for about 9 ms at a stretch, 33 times a second on each node.
A thread that is queued behind it waits for the end of its time slice. I presume that the guest's scheduler takes halted virtual cores for unavailable; that was not traced.

| Option | Verdict |
| --- | --- |
| **Background threads yield every 0.1 ms** | Chosen. 7.2 / 14.1 became 6.8 / 11.7 ms on three nodes, and a sync's p99 fell from 3.1 to 1.7. On 48, 12.5 / 20.0 became 12.2 / 19.5, and 8.9 cores 9.5. |
| A lower priority for them | Not built. The JVM needs an option that warns, and on a full machine history would starve. |

Those figures are for a yield in the compression alone. Checkpoints and file reads yield too, untimed. A yield on a full machine costs a whole slice, so a thread then runs for as long as it has just waited.

## Designs against the way to the leader, the largest stage

| Design | Load | Without, p50 / p99 on cores | With | Verdict |
| --- | --- | --- | --- | --- |
| A round waits 1 ms at most for stragglers | 48 nodes | 12.5 / 20.0 on 8.9 | 12.5 / 21.2 on 10.5 | Lost: more entries |
| Writers are answered at the commit, not just before their next tick | 3 nodes | 7.2 / 14.1 on 5.0 | 7.0 / 13.8 on 5.0 | No gain |
| The loop keeps its first 40 sockets; separate runs | 3 nodes | Delivered at 4.3, on 4.2 | At 4.2, on 4.2 | No gain. The other run skipped history's syncs and most checkpoints. |
| The loop keeps all its sockets; separate runs | A tenth, 2 ms | 3.6 / 9.5 on 2.3 | 3.4 / 9.3 on 1.7 | Cheaper, but heavy connections would have to move to other threads, which is not built. |
| **Light writers keep to the tick** | A tenth | | | Chosen |

A writer went at once after two quiet ticks. At a tick of 2 ms that is most writes of a light writer, so there were 700 rounds a second for 500 ticks, and each write then waited for the others and for the budget of rounds.
Now a quiet spell lasts at least 20 ms. Its only run by itself met a busy host, and showed no gain there. So did those of rounds without a budget, of yields on the loops, of six proxies and of six socket threads: they are undecided.

Two small changes were not timed alone either. A leader with one proxy no longer applies a second budget; the p99 of `gathered` was 0.9 to 1.3 ms before all changes, and 0.1 after. Raw blocks up to 256 KiB are encoded
on the loop, since `encoded` rose from 0.3 to 0.45 ms just above 128.

### Five more designs

The way to the leader was still the largest stage. Mean / p99 in ms, on three nodes with a quiet host, in a run with a wait of 6.0 / 11.0 ms on 4.4 cores:

| Arrived | Gathered | Encoded | Applied | Merged | Sent | Delivered |
| --- | --- | --- | --- | --- | --- | --- |
| 3.14 / 5.1 | 0.02 / 0.1 | 0.29 / 0.5 | 1.32 / 2.5 | 0.28 / 0.8 | 0.36 / 0.7 | 1.04 / 3.2 |

Its floor at a tick of 3 ms is 1.9: half a tick, and the generator's 0.4. So no design that keeps the tick can gain more than 1.2 ms. These took turns in one run on a slower machine, six seconds each.
In the run of 48 nodes the host withheld 2.7 cores on average, so its p99 says little.

| Design | 3 nodes, 3 ms: p50 / p99 on cores | 48 nodes, 10 ms | Verdict |
| --- | --- | --- | --- |
| None | 6.9 / 12.0 on 5.04 | 15.9 / 34 on 12.6 | |
| A batch is written at once, not at the end of its loop's turn | 6.6 / 11.3 on 5.08 | 14.4 / 26 on 11.9 | Not kept. It helps where many clients share a thread, as the benchmark's do. A client with its own loop has nobody to wait for. |
| Writers are answered every second tick | 6.7 / 11.0 on 4.79 | 14.7 / 25 on 11.3 | Not kept. An acknowledgement comes half a tick later on average (computed), which slows every writer that waits for it. |
| Writers are answered in mid-tick, well before their next batches | 6.7 / 12.5 on 5.08 | 16.5 / 49 on 12.9 | No gain |
| Socket threads hand their input over in fours, not once a turn | 6.9 / 11.5 on 5.10 | They have none | No gain |
| A round leaves the last eighth of its writers for the next | 7.0 / 12.5 on 4.95 | 15.2 / 51 on 11.1 | Lost: those wait a whole tick |
| The first two, with a tick of 2 ms | 6.3 / 12.1 on 6.43 | | Misses both aims |

**I guessed** that writers were busy with their answers when the tick came. Moving the answers away changed nothing.

Two ideas are still not built. Serving light connections on the loop means moving a live socket, with its TLS state and its shares of the memory budget, to another thread once it gets heavy.
Applying during the sync could save part of `applied`, but needs a way to undo an entry.

## What else lost

| Design | Load | Without | With |
| --- | --- | --- | --- |
| Relays wait 1 ms, or 2.5, for all of a worker's streams | 48 nodes | 12.5 / 20.0 on 8.9 | 13.1 / 21.2 on 8.4; 13.4 / 21.8 on 8.1 |
| The same, with the saved cores spent on a tick of 8 ms | 48 nodes | | 12.0 / 19.5 on 9.9 |
| Pages without LZ4 | 3 nodes | 7.2 / 14.1 on 5.0 | 7.1 / 15.5 on 5.3 |
| A checkpoint only every 32 MiB | 3 nodes | | 7.1 / 18.2 on 4.8. Presumably the journal then copies the log forward. |
| A short way for subscribers that keep up, and no copy of pages in the client | 3 nodes | | 7.1 / 13.5 on 5.0, and 0.2 fewer client cores. The first is kept. |

So the 443 messages to workers in a round of 48 nodes are no waste: 240 would cost as much wait as they save.

## The tick

With one log, "half of what is spare" allows a tick of 1 to 2 ms. On three nodes, ticks of 4, 3 and 2 ms gave a p99 of 13.0, 11.5 and 9.8 ms, on 3.5, 4.2 and 5.3 cores.
So the tick is now also at least `sqrt(22 ms × a round's time on all spare cores)`, which minimises the tick plus 22 ms times the share of those cores. The constant was chosen to give Tidewell 3 ms.

Two guards are reasoned and not timed. A round is priced by the rounds that were made, since a cluster that is behind makes fewer than it has ticks. And cores that the host withholds are not spare:
with six withheld, 48 nodes kept a tick of 15 ms and had a p99 of 163 ms, just after 0.5.0 had 98 at 20 ms.

## Other costs

- Blocks whose batches average 64 KiB are compressed at any rate again, since raw ones tripled the journal's bytes. Their wait was not timed.
- Several timers of an idle node were off the common grid, and each woke it. `idle.json` then took 1.31 cores, against 1.29 for 0.5.0, in one pair.

## Beside 0.5.0

One pair each, with one log for each replica set, which has its own part in the gain. Warm-ups of 8 to 14 s, and 3 to 10 s measured. The last column is the p99 of the warm-up, from a cold start.

| Load | 0.5.0: p50 / p99 on cores | Now | Cold start |
| --- | --- | --- | --- |
| Three nodes; a quiet feed beside it | 15.5 / 26.2; 15.7 / 25.9 on 3.4 | 6.5 / 11.6; 6.8 / 11.5 on 5.1 | 319 → 250 |
| A tenth, 12 teams | 8.9 / 16.3 on 2.2 | 3.5 / 11.6 on 3.0 | 201 → 260 |
| Bursts | 13.7 / 40.7 on 2.8 | 7.0 / 18.0 on 3.4 | 180 → 69 |
| After silence | 15.5 / 26.5 on 4.2 | 6.7 / 14.3 on 5.0 | 367 → 222 |
| Own layout; the new run met a busier host | 16.1 / 26.9 on 3.6 | 9.7 / 20.9 on 5.1 | 379 → 807 |
| TLS | 20.4 / 34.3 on 4.4 | 9.9 / 18.2 on 5.7 | 532 → 520 |
| 7 nodes | 19.2 / 34.0 on 5.7 | 9.2 / **68.6** on 8.2 | 553 → 565 |
| 23 nodes | 23.9 / 37.4 on 4.9 | 12.3 / **115.2** on 10.5 | 532 → 639 |

**The last two are worse.** Their first two seconds had a p99 of 16 to 21 ms, and the next two 48 to 138. Both turned ten seconds after the load began, which suggests a first move for balance. That is not traced.
