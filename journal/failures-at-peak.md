# Failures at peak

**Problem.** At high load one fault cost seconds, though the simulation said 0.3 s. Its writers sent a few bytes. With as many bytes in each producer session as at
1,200,000 writes a second (`PeakStory`), it showed the seconds too. The aims were 0.5 s for one node, 1 s for a zone, and a p99 of 50 ms through brief faults.

## On real processes

Twelve nodes of two cores each and 1,200,000 writes a second, on a quiet host of 32 cores, with [run.py](../experiments/fault-waits/run.py). The nodes drained a backlog at
about 2,000,000 a second, which may be the generator's limit. Each figure is one run's longest wait in ms. A healthy second had 60 to 150.

| Fault | Before (d1605634) | First mends (15998630) | With held bursts (ba0a37f9), one fault a run | Final (80ccd8df) |
| --- | --- | --- | --- | --- |
| A leader is paused | 705 | **1,004** | **868** | **737** |
| A leader is killed; it returns | 578; 383 | 471; 250 | | 434; 258 |
| A proxy is paused | 285 | 133 | | 136 |
| A follower is paused | 295 | 109 | | 129 |
| A zone is cut off; it returns | 999; 537 | 922; 465 | 930; 416 | 721; **4,456** |
| A leader has 100 Mbit/s | 3,670 | 2,458 | 958 | 918 |
| A proxy has 50 Mbit/s | 4,260 | 1,745 | 1,212 | 461 |
| A leader is delayed by 100 ms | 3,047 | 1,769 | **3,408** | 553 |
| A leader writes 5 MiB/s | 905 | 387 | | 399 |
| A leader stutters | 307 | 287 | | 248 |
| All pause for 0.3 s; for 1 s | 934; 2,015 | 950; 1,663 | | 754; 1,925 |
| All get a fifth of their time for 6 s | 12,648 | 10,879 | | 10,158 |

The last two rows had 19, 25 and 6 elections, and the first column's nodes were paused one by one. `brief`, on 48 nodes at 15998630, had a p99 of 39 ms and a longest wait of 590 ms. It was not run before the mends.

**The zone's return is a regression, and was not traced.** It had 416 to 537 ms in the three earlier runs. In the final one a node was marked as slow, and saved writes fell to 363,000 in one second.
My guess is a needless jam while the returning nodes caught up and took their shards back. The 0.5 s is missed for a leader that is paused, narrow or delayed. Release 0.6.1 was not timed, since the host was taken.

## Where the time goes

Counters in the writers gave this for a paused leader, after the first mends (ba0a37f9). The wait was 868 ms.

| Step | ms |
| --- | --- |
| Followers and proxies doubt the leader | 150 to 210 |
| The election, `NOT_LEADER`, and `TIMED_OUT`, which tells the new leader's stopwatch | about 130 |
| The new leader works off the backlog. In its first 150 ms it saved 40% of the usual rate. | about 530 |

A follower has never run the leader's or the merger's code. On three local nodes without the class archive, it loaded 200 classes and compiled 500 methods in its first 0.3 s, and loading LZ4 took 45 ms.
That library is now loaded at the start. **The rest stands in the way of 0.5 s.** `WarmUp` runs that code, but only before a node joins or after an orderly stop. Running it on every busy follower was not tried.

## Each change, simulated

Longest wait in ms, at a tick of 20 ms, where a healthy wait is 40. Each row adds to the last. An empty cell was not run.

| | Narrow leader | Narrow proxy | Narrow relay | Delayed leader | Delayed proxy | Paused leader | Paused proxy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 2,700 | 1,960 | 4,114 | 1,080 | 1,230 | 360 | 240 |
| A jammed link is left, and the window has a floor from the usual rate | 1,440 | 980 | 284 | 470 | 600 | | |
| A jam closes both links with that node for 0.3 s, a lost leader's appends call off no election, and the floor outlasts a backlog | 440 | 940 | | 420 | 400 | | |
| A writer goes round a late proxy, and its first retries wait for no more than the tick | 400 | 100 | | 440 | 90 | 320 | 100 |
| The backlog goes oldest first, and a full link is tested at once | 380 | 100 | | 480 | | 320 | |

A killed leader went from 160 to 140, and a zone had 360 before. A link that is delayed and full had 620 until a pre-candidate repeated its trial sooner:
the voter with the better log had asked while the other still had its leader, and then waited 250 ms.

### Choices

| Question | Options | Choice |
| --- | --- | --- |
| How do a narrow leader's followers learn of it? | A second connection for small messages, as the set-aside work had. Or closing the links that they have dialled, which carry little. | Closing. It needs no new way of sending, and the election follows from what exists. |
| What keeps the work from coming back? | Timers in the leader. Or the catalog's mark for slow nodes. | The mark, which the node sets itself, since without its work it looks well. |
| The second way for writers | A link that is always open. Or one that is dialled at the first sign, with a request whose prompt answer shows that the delay is not everybody's. | Dialled. It costs a healthy writer nothing. |
| A second way for readers | | Not built, since the p99 through brief faults is met without it. A paused relay costs 230 ms. |

## When all nodes are short of CPU

Three local nodes at 100,000 writes a second ran for 40 ms in every 200. A round trip then took over a second. Writers took each 0.8 s for a bad proxy, and
their windows fell to 16 KiB, so over half of all bytes were resent ones. With a stall timer and a floor that follow the round trip, and a proxy that holds a burst, the saved rate went from about
15,000 to about 50,000 a second. The backlog was gone 1.5 s after the fault. A node whose own timers keep being late now marks nobody as slow.

## Wrong turns

- **Redialling a jammed link at once.** The leader lost one follower, found it again, and then lost the other, so it kept its place.
- **Sending the whole backlog at once.** Each writer's 0.4 s arrived in one piece, so the last writer's oldest change waited behind the newest of all others.
- **Taking distance for a queue.** A sudden delay of 110 ms closed lightly loaded links, and `WorkersErrorsTest` failed. A jam now needs a link that carries a load.
- **Timing only the echo.** A delay of 100 ms with a buffer of 1 MB is a narrow link whose queue stays in the sender, and cost 3.4 s. A full link with two late echoes now counts.
- **Racing by an open link.** When all nodes stalled, the next proxy's link still looked well, and writers went round and round. It must now answer a request.
- The benchmark paused nodes one by one, so "all together" was not. It now sends one signal.

The changed timing also showed a hole. An outvoted founder's doubt lapsed when 2 s of its greetings all met a link that waited to be dialled again, and a forced recovery then got through.

## Outages that stay

| Outage | Why |
| --- | --- |
| A worker that stops polling keeps its streams | It looks like a slow one, which `SlowWorkerTest` forbids to overtake. So `pollTimeout` is the program's choice, and the entry is now a limit. |
| Up to 30 s after all nodes restart and some stay down | The wait guards against an unnamed rollback. The set-aside work shortened it, and took that back. |
| A stream stalls with a home shard that holds none of its partitions | The home holds its fences, and a stream cannot change its home. It takes the loss of that shard's majority. Not tried. |
| No node is ready alone after all have stopped | Unchanged; see [orchestrators](orchestrators.md). |

## The zone's return

**Problem.** One return at peak cost 4,456 ms. Twelve more, with `peak-zones.json` at 9a7c0656 and every jam logged, cost 138 to 610 ms and had no jam, so that run was never repeated. (The three of the last run had the first option below.)
Two other traces showed a way to it. In the simulation, a leader closed its link to a returning follower, which the log after a copied checkpoint had filled. On 48 separate servers, 4 to 5 s after a zone's return,
a leader closed its links to eight nodes and marked itself as slow. There, leadership also went back while the same node still copied other shards.

| Option | Verdict |
| --- | --- |
| No jam counts just after a peer has returned | Not kept. The burst comes when the copy ends, which can be at any time. |
| The replicas say when they send a backlog | Not built. The followers of a narrow leader are behind too. |
| No jam counts while the link, or the whole node, moves much more than in the second before (`Traffic`) | Chosen. A way that has narrowed cannot move more. |

**A wrong turn.** With a factor of 1.25 all tests passed, but one of four other starting moments cost a narrow leader 2,450 ms: a spare follower's appends come in lumps, which rose by 1.3.
The factors are now 2 for a link and 1.5 for a node. Nine moments then gave 360 to 420 ms. `LeaderHandover` also waits for a node that is far behind in any shard that it shares. That has no test and no figure of its own.

Three runs in turn of `run.py peak-worst 2`, 0.6.1 against 1e0beda3, with `vcpu_wait_s` of 0.4 to 3.5. Every delivery was right. Longest wait in ms:

| Fault | 0.6.1 | Now | Aim |
| --- | --- | --- | --- |
| A leader is paused | 713, 705, 672 | **696, 578, 717** | 500 |
| A leader is killed | 389, 268, 395 | 381, 422, 354 | 500 |
| It returns | 123, 215, 307 | 232, 236, 170 | 500 |
| A zone is cut off | 762, 655, 721 | 631, 578, 672 | 1,000 |
| It returns | 303, 204, 455 | 334, 266, 281 | 1,000 |
| A leader has 100 Mbit/s | 2,949, 2,966, 2,671 | **561**, 414, 449 | 500 |

Running `WarmUp` at every start did little for the first cut of a zone: 774 and 774 ms, against 803 and 815. It was not kept.

**`PeakFaultsTest`'s margin is as small as it was.** By the moment at which the fault starts, a delayed leader costs 420 to 450 ms, and one whose links are also full 320 to 480.
Of those 480, the two jams take 290, the election 100, and the way back to the readers 90. The test is deterministic, so only a change of the code can fail it.
