# One route for a writer

**Problem.** A failover fed itself. On 144 separate servers a zone's loss made writes wait 13 and 40 s, while clients sent up to 2.7 times the bytes and the median server was half idle.
Past its ceiling the cluster also saved less, the more it was offered. Each producer session had a route of its own, and sent all that it had under way again after each setback. Every node that was tried became a proxy, and copies counted as load.

Simulated figures are single runs of `testing/overload` on 36 nodes, unless they say otherwise. Other changes landed between them, so compare only within a table.

## What a writer does now

| Trouble | Answer |
| --- | --- |
| Its link is lost | All sessions move together (`Way`). Out of a calm they keep their pace. Within 3 s of the last move each sends one batch. |
| A refusal, or a proxy's word that batches are lost | The session sends its oldest batch, and the rest once that is answered. A late answer to an earlier copy counts. |
| The proxy is late or silent for all shards | The way moves, at most once in 3 s. |
| The proxy cannot reach one shard | The proxy seeks a detour. After 0.4 s of refusals, or 2 s of silence, the session takes the writer's spare way. |
| Its first choice is back, or has changed | Each session goes there once its batches are answered, so nothing is sent twice. |
| Answers are slow | The way's window shrinks (`WayWindow`), and the sessions take turns. |

A proxy counts only the first copy of a batch as load, and no load makes proxies of leaders. Gone are the sessions' own routes and timers, `WriteProgress`, `OversizeQueue`, and the cap on proxies above 96 nodes.

| | A zone's loss: clients' messages | Eight times the load: throughput, bytes for a write | Nine hosts six times slower: longest wait, traffic |
| --- | --- | --- | --- |
| Before | 2.1 times | About the calm rate, 8 times | 4.8 s, 1.8 times |
| One way, one copy, first copies | 1.14 | 3.9 times the calm rate, 1.55 | 2.3 s, 1.03 |
| And the way's window | 1.14 | 6.4, 1.03 | Not run |

The three rules of the second row were not timed apart.

### Why there is a spare way

The first design never left a proxy for the sake of one shard. But if the nodes are split in two, and a writer reaches both halves, no one proxy serves all its shards. A proxy of 0.7.0 also makes no detour for a writer.
So such sessions share a second way, and a shard that is down searches with that one, while the others stay where they are. Taking it only at the second silence cost 2.8 s in `SlowNodesTest`, so the first counts.

## Overload

A session's least window is 16 KiB. With 48 writers and 72 shards that is 55 MB, or seconds of queue. Copies lapsed in it, links were doubted, and all of it went again.
Smaller windows for sessions would make smaller batches, which cost more for each write. One window for the writer makes them larger.
It counts only what went after the last answered batch, so a stuck shard takes no room in it.

With all 36 hosts three times slower for 8 s, the first form of that window was not enough:

| Change | Clients' bytes | Longest wait, s |
| --- | --- | --- |
| A window of bytes, first 128 and at least 32 KiB | 1.77 times | 8.3 |
| That, and the usual rate is forgotten in 3 s | 1.74 | 8.2 |
| That, and the usual rate covers at most 0.3 s | 1.72 | 8.1 |
| A batch also counts as 500 bytes | 1.31 | 6.7 |
| Batches count, and the first window is 32 KiB | 1.23 | 6.9 |
| Batches count, and a session resends less while its proxy saves for others | 1.23 | 6.3 |
| Both | 1.20 | 5.0 |
| Both, at least 16 KiB, and at most 0.4 s covered | 1.08 | 4.3 |
| **That, and an answer is slow after 0.2 to 0.3 s instead of 0.12** | 1.03 to 1.09 | 5.0 to 5.2 |

The last row is for writers whose way becomes longer. Delay cannot tell that from a queue. So the window shrinks, and if three round trips stay slow at its least, it takes their length for the way's.
A sudden 0.3 s more thus costs a busy writer a backlog of about 4 s, once. Before, such a writer fell behind more slowly, and had not recovered after 20 s.

On real processes, [`experiments/overload`](../experiments/overload/run.py) gave twelve nodes 0.2 of a core each. Old and new ran side by side, three times. The new build has the other changes too.

| Thousands saved a second, mean of a step | 300,000 offered | 800,000 offered | The backlog afterwards | Elections |
| --- | --- | --- | --- | --- |
| Before | 50, 63, 71 | 142, 182, 176 | 175, 226, 237 | 155, 178, 170 |
| Now | 117, 176, 249 | 259, 287, 310 | 228, 274, 282 | 78, 59, 48 |

Both are slow in the first seconds of a limit, probably while they compile. On 48 separate servers the ceiling went from 4.4 million writes a second, and falling, to a level 7.5 to 8.2 million, also with others' changes.

## Even proxies

Above 96 nodes, each upper proxy chose a lower one by dice, and on separate servers one had three times the usual share. They are now dealt out (`ProxyTree.deal`).
A proxy that was elected in a failover stayed a proxy, and was then the fullest node. It now hands over to the other follower.

| `nodes=144 seed=2 factor=9` | Longest wait in a zone's loss, s |
| --- | --- |
| Dice | 9.9 |
| Dealt | 5.2 |
| Dealt, and half of a slow proxy's writers leave it | 5.4, and on an earlier build 1.9 |
| Dealt, and an elected proxy gives way, on a later build | 2.6 |

Leaving a slow proxy was taken out again. The full proxies were lower ones, which a writer does not choose.
Looking up its level took 17% of a proxy's loop on separate servers, and is now done once for each shard. The gain was not timed.

## Faults on real processes

With 36 nodes of 0.18 cores each and a zone cut off for 15 s, three runs had longest waits of 0.7, 0.7 and 1.5 s, and clients sent no more than before. Release 0.7.0 had 3.7 and 9.8 s, and about twice the sends.

`experiments/fault-waits/run.py peak-worst 2` gave these longest waits in ms on a quiet machine, with the other changes. The old build was not run again.

| Fault | 0.7.0 | Now |
| --- | --- | --- |
| A leader is paused | 696, 578, 717 | 541, 643, 508 |
| A leader is killed | 381, 422, 354 | 311, 360, 336 |
| A leader's link narrows | 561, 414, 449 | **586, 610, 586** |
| A zone is cut off | 631, 578, 672 | **881, 979, 868** |

The zone is cut off just after a node's return, which begins a spell of patient doubts. In one run on a busy machine, a cut out of a calm cost 737 ms, and one after a return 1,171. That is a hint and no proof. The narrow link was not traced.

## What stands in the way

- **A lost proxy is not replaced.** Its senders go to the others in use, which then have half as much again. No node knows which proxies are lost, and a new one starts with cold code.
- **`ProxyCount` goes by prices,** not by how full the proxies are. Writers still choose by dice.
- **Full leaders are marked as slow,** and hand over to followers that are then full. Those elections make the dips that are left past the ceiling.
- **Clients of 0.7.0** still move and resend by session. They only meet fewer refusals, and add no proxies.
- A profile of a writer's loop was flat, with a quarter in completing the callers' results, so nothing was changed there.
