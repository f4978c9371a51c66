# A calm buys one quick reaction

**Problem.** On 144 separate servers, 0.7.0 let a zone's cut of 15 s become waits of 13 and 40 s, with the median server half idle. Each way round a late node
made more lateness: 1,374 wrong doubts, three times the links, elections between a set's last two voters, and marks of slow nodes that moved yet more work.
This entry is about links, nodes and readers. The writers' half has an entry of its own.

Three rigs gave the figures:

- **The script:** 36 real nodes on one busy machine, with 0.18 of a core each, and a zone cut off for 15 s.
- **The simulation:** `testing/overload`, which [charges for work](priced-simulation.md). It has 36 nodes unless a figure says otherwise.
- **The peak:** `experiments/fault-waits/run.py peak-worst 2` on a quiet machine.

## The rule

A process reacts at once to trouble that comes out of a calm, and then holds still (`Spell`). The spell replaces the counters of `Jams`.

| Which link | Is doubted after |
| --- | --- |
| Any, in a calm | 0.15 s, or twice its recent round trips, as before |
| One that has not answered since the spell began, in the spell's first second | The same, so all links into a lost zone fail together |
| One to a node that was just given up, or the first into a zone where all are lost | 0.2 s. Waiting longer for these would gain nothing. |
| Any other in a spell | 0.6 s, and 0.9 s once a doubt has been wrong |
| One whose other end has just doubted somebody | The same. A writer whose proxy lives sees no fault, only the backlog, so the proxy warns it. |

A spell ends 3 s after the last overdue answer. A node that is dialled in vain keeps it going, since its stand-ins have no stand-ins, and its return brings a backlog too.
`braid_trouble_seconds_total` counts the time in spells.

## What each step gained

The script, one run each unless there are more figures. The machine was shared with eight others, so the doubts and marks say more than the waits.

| Step | Loss, s | Return, s | Wrong doubts | Marks |
| --- | --- | --- | --- | --- |
| 0.7.0 (earlier runs, on fuller nodes, had 3.7 to 9.8 s) | 1.3 | 2.6 | 169 | 11 |
| The spell, and few marks at a time | 2.2, 4.7 | 1.4, 0.7 | 111, 59 | 2, 2 |
| One way for each writer. The spell lasts through the cut. A node that is back is left alone. | 1.7 | 1.5 | 5 | 0 |
| Catching up in turns | 1.4 | 1.2 | 0 | 0 |
| Applying in turns. A fleeing reader takes a node that is just back last. | 2.3 | 0.5 | 0 | 0 |
| Nodes warn their callers; 0.6 s in a spell | 2.1, 1.3, 0.8, 1.2, 0.7 | 0.4, 0.5, 0.5, 0.4, 0.3 | 0 to 2 | 0 |

From the third row on, the doubts leave out links that were dialled in the cut and greeted after it. Those doubts were right.

The simulation repeats exactly, so there one change can be seen alone:

| Change | Before | After |
| --- | --- | --- |
| Catching up in turns of 128 KB: the return's longest wait with three seeds, ms | 1,452, 1,370, 1,471 | 357, 618, 436 |
| A node that has lost most others asks for no witness: dials a second at the cut's end | 300 | 153 |
| The same: the median node's links after the return (17 before the cut) | 33 | 20 |
| A lost node is probed at most twice a second: dials while a proxy is dead for 15 s | 161,761 | Clients' messages are within 1.3 times the calm's; they were 7.4 times |

With all of it, 144 simulated nodes had 1.4 s at the loss and 0.6 s at the return, no wrong doubt, and a normal p99 after 2 s.

The peak, three runs each in turn, in ms. The new build also had other changes of the data path.

| Fault | Before | After |
| --- | --- | --- |
| A leader is killed | 385, 324, 383 | 222, 264, 289 |
| A leader is paused | 647, 565, 578 | 471, 541, 590 |
| A leader's link narrows | 762, 799, 504 | 717, 602, 565 |
| A zone is cut off | 918, 1,294, 1,180 | 688, 754, 729 |
| The zone returns | 348, 494, 301 | 481, 213, 287 |

## Why a return cost more than a loss

I had expected the leaders' moves back. It was a chain of four other things.

1. Each leader sent all that its follower had missed in one turn of its loop, and was silent for over 0.15 s.
2. Its readers were in no spell, so they doubted it, and fled to the node that was catching up.
3. That node applied its whole backlog in a few long turns, and served nobody for a second.
4. It, or the leader that fed it, was marked as slow. On separate servers such marks moved the fullest proxy's work to a cold node on a poor host, which was then full for 6 s.

Now a node that is back gets one turn's worth with each flush, and a replica applies at most 32 entries in a turn. Neither limits the rate, since every answer starts another turn.
Clients and upper proxies go back after 2 to 3 s, and nobody in its sets is marked for 10 s.

The lost zone had also come to dial the whole cluster. Each node there asked its neighbours to reach random shards for it, and they tried. All those links opened at the return.

## Found on the way

- **Doubts without a cause.** A busy process has fewer sweeps than its neighbour, so it underrated how long it had sent nothing, and took the other's silence count for a one-way cut.
- **Intakes** sent all their batches again on each failed dial of any node. They now hear from the proxy which shards' batches went to a lost node, as writers do.
- **Replication's own 0.7 s of silence** lost a slow host about once a second. It is now 2 s for a node that is just back and whose link answers.
- **A restart raised everybody's tick to 40 ms** in the simulation, since each entry of the backlog counted as a round. At most two for each replica and tick now count, and the tick peaks at 6.5 ms.
- **Mergers' subscriptions** leave only the node that is doubted, so the spell bounds them with no rule of their own.

## Tried and dropped

| Option | Result |
| --- | --- |
| 0.9 s for every link in a spell, as first designed | A partial cut 2 s after another needs up to three waits in a row. Kafka's clients waited 2.65 s, against 1.45 s at 0.6 s and 1.0 s with no spell. |
| 0.9 s for every greeting in a spell | A recovery waited again and again for nodes that were known to be dead. |
| A calm of 10 s (reasoned) | The peak's faults come 5 s apart, and all but the first would be noticed late. |
| One mark for each 24 nodes at any time (reasoned) | A dead node, or one on probation, would hold the only mark for good. The limit is on new marks in 15 s instead. |
| No marks in a spell (reasoned) | A slow neighbour causes a spell itself. `SlowCheck` asks the links for the process's own stalls, and its second meter is gone. |
| No lead back to a node for 10 s after a wrong doubt | It ended one hand-back to a slow host, but shortened no longest wait, and the p99 was normal only 7 s after the trouble. |
| Spreading the leaders' moves back over 1.5 s | The return's longest wait fell from 535 and 372 ms to 404 and 307, but the p99 was normal later, and clients sent more. |

## What stands in the way

**At a loss, full proxies.** Elections end 0.3 to 0.6 s after the cut. A write then needs three to five round trips through its proxy: refusals until the proxy has found the leader, one for the
new term's deadline, and the saved copy. The survivors are 90 to 100% busy, so each takes 0.1 to 0.3 s. The slowest set is always one whose remaining follower is a proxy. On 144 separate servers
with poor hosts, 14 doubts were wrong, and the loss still cost 10 s, over 85% of it before the last proxy. Two runs of the script had 2.1 and 2.3 s, which is about a session's patience, so a batch may
have been lost without a `Resend`. Four runs with a trace did not show it again.

**A quarter of the hosts at a sixth of their speed** keeps its throughput (0.94 to 0.99), and recovers within 5 s. But its longest wait is 2.5 to 5.7 s, by seed, since a write can pass three nodes
that each have nearly three times the work they can do. None of these helped beyond the spread between seeds:

| Option | Longest wait with four seeds, s |
| --- | --- |
| Replication's silence always 0.7 s | 3.3, 4.0, 5.6, 2.6 |
| 2 s for a node that is just back, with the 10 s without a hand-back | 2.9, 4.7, 5.7, 2.7 |
| And marking busy nodes too | 3.0, 4.8, 2.8, 3.2 |
| And marking all nine | 3.2, 3.1, 6.6, 6.4 |
| Instead, a full node's own pace of up to 250 ms | 3.3, 4.0, 5.2, 2.6 |
| Instead, running all queued tasks before reading again | 3.1, 6.4, 3.6, 3.5 |

These runs are chaotic: a small change moves a seed's figure by a second either way, and `OverloadTest` has one seed. Three slow hosts showed that too. Their writers went back to a proxy 5 s after
leaving it, which cannot give a normal p99 within 5 s, so that is now 3 s. With three seeds the recovery went from 7, 0 and 1 s to 0, 0 and 3 s, and the longest wait from 1.3, 2.4 and 0.3 s to 1.3, 3.3 and 0.3.

## Costs

- A client tries a node that stays slow every 3 s, instead of every 5.
- A second fault within a spell takes 0.6 to 0.9 s to notice, also for the callers of a node in one. While a node is silent, its neighbours stay in a spell, and act on no jam.
- A third slow node in 15 s waits for its mark.
