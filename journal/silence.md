# Noticing a silent or partly cut node

**Problem.** The audit's `cuts` broke the 3-second promise, with waits of 3.1, 3.7 and 4.1 s. A paused node cost 0.9 to 1.4 s, and the
target was 0.4 s.

## The chain of timers

The audit's seven cuts were rebuilt in the simulation, around each of six nodes, with partitions moving and a reader that waits at
hand-offs (`PartialCutsTest`). That gave up to 3,961 ms at once. I had expected one slow timer. There were five causes.

| Cause | Cost | Remedy |
| --- | --- | --- |
| A leader that its followers hear keeps its place, and a proxy or the catalog's leader that is cut from it had no other way | The whole cut | A detour through a follower |
| A writer stayed with a proxy that refused one shard and served others | 2.1 s | A proxy that is cut from a shard's majority says `UNAVAILABLE`, and the writer leaves at once |
| A link that was dead in one direction only was closed after 2 s if in use, and else 6 s | 2 s each | Echoes |
| A cut replica of the catalog tried each parent and founder in turn, with a silence for each, before it told its children that its copy was old. Their streams waited at fences. | Up to 3.3 s, after the others were mended | It skips nodes that are known to be lost |
| Each link of a cut node found out by itself | One silence a link | One doubt tests all links |

With all five, the simulation's worst was 1,129 ms. The audit's `cuts`, with the seed that had failed, then had 586 ms.

## Options for the timer

These were weighed, and only the last was built.

| Option | Verdict |
| --- | --- |
| Close links after 0.2 s | A wrong guess costs a TLS handshake and every subscription, and the late answer, which says how much longer to wait, is never seen. |
| Ping every link every 50 ms | Six times the pings of an idle cluster. |
| A timeout on the echo alone | An echo queues behind megabytes when a reader catches up over a thin line, or a writer sends 16 MiB. Such a client would be moved from node to node for ever. |
| Doubt without closing; count only time in which no byte arrived, at either end | Taken. The accepting end's pings say for how long it has heard nothing, and that stays true however long they queue. |

Echoes travel in the same system call as other messages, so the answer says how long it was held.

## What each step gained

Longest wait in ms. The simulation has 12 nodes, each paused in turn. The real runs are `faults/silences.json` and `faults/zone.json`: 48 nodes on one
machine that others were using, one run each.

| Step | Simulated pause | Real silences | Real zone |
| --- | --- | --- | --- |
| Doubt after 0.2 s | 410 | 524 | 1,712 |
| A flow that stops in *either* direction is tested. A follower only answers, so it had asked no sooner than its next heartbeat. | 310 | | |
| Doubt after 0.15 s | 270 | | |
| Greetings are timed by the quickest recent round trip, and four more nodes are dialled when one is slow to greet | 270 | 381 | 1,146 |

Later runs, on a machine that was busier, were worse. A busy machine lengthens the waits by design, so these show what that costs.

| Healthy p99, ms | Silences | Zone cut | Zone healed |
| --- | --- | --- | --- |
| 37 to 130 | 399 to 716 | | |
| 39 to 83 | | 1,056 | 794 |
| 91 to 259 | | 1,884 and 3,686 | 557 and 1,982 |

Two more runs were starved, with waits of over 30 s before any fault. They delivered everything, and marked up to 11 nodes as slow.

**The zone's targets of 0.8 and 0.3 s are missed.** The simulation of 48 nodes has 270 to 663 ms, and at most 100 for the healing. In the real runs writers
wait 1.0 s too, which is one doubt and a producer session's 0.8 s of stall. So some batch is probably still lost without a `Resend`. The cause was not
found. A local cluster also has no zones, so nothing steers a fleeing client to another one.

## What went wrong on the way

- **Acknowledgements went in a circle.** A detour's stop first used the proxies' way back, which is kept by session. When the stop was also the
  writer's first proxy, the answer went round three nodes until the writer sent again. A test of lost zones missed its 1.2 s by nothing, and a trace showed
  it. A stop now answers each batch once.
- **A doubt can pass a client by.** One that arrives during the pause before a retry finds nobody on the link, which was then used until it closed.
  This was found by reading, after a writer had waited 1.0 s. Mending it did not remove that wait.
- **Greetings were timed by their own median**, which a client learns while it loads its classes, and never unlearns.

## Not built

- **Tunnelling any link through a third node** would hide every partial cut from every part at once. It needs flow control over two hops, and
  would keep a leader in place that is cut from both followers.
- **Leaders that step down for strangers.** One cut proxy could then depose any leader.
- Replication's own 700 ms of silence remains, for a node whose links answer while its replicas do not.

## A restart under heavy load

`faults/restart-under-load.json` has three nodes and 1,000,000 writes a second. On a starved machine it had a wait of 8.8 s, and the restarted node led
some shards while it still copied others. It now gets none back until it has stopped copying. On a quiet machine of 32 cores, alternating, the longest
waits were 208, 354 and 215 ms before, and 243, 177 and 150 ms after. The ranges overlap, and the starved run was not repeated.
