# A flood that fills the links between nodes stops all writes

**Found by** the simulation, in a search for library writers that starve. Real nodes had it too.

**How it showed.** Three nodes could each send 3 MB a second, and 80 writers of the library sent values of 100 KB. They saved 38 in the first 13 s and none in the next 70, and a small write
to another table waited all that time. There were 20 elections. With slow disks in place of slow links, 80 writers were served evenly.
With 100 writers of four such values each, the simulation saved none in a minute at 1 MB a second, 30 at 3, all 400 within 30 s at 6, and all within 10 s at 12.

Three real nodes with two shards then got that flood, each in its own network namespace and capped by `tc qdisc add dev eth0 root tbf rate 24mbit burst 32kb latency 20ms`.
One run saved 44 values in 5 s and no more in the next 55, and another saved none. In neither was the small write saved. In the first, nodes logged `Lost touch with node` every few seconds.
With `rate 1gbit`, on the same two cores, all 400 were saved within 5 s.

**Cause.** Traced in the simulation. Raft's messages share one connection with the batches that a proxy passes on, and the jam feeds itself:

1. `Onward` sends until the connection holds 1 MiB, and one flush can add megabytes more. At a node's 1.5 MB a second for each peer, that is 0.7 s or longer.
2. `Contact` gives a node up after 0.7 s without a Raft message, though other bytes arrive. Leaders step down, and contact returns only after a round trip through both queues.
3. Elections are timed for round trips far below that, and contact is lost again before most of them end.
4. Proxies go on sending whole batches to the nodes that they take for leaders, and writers repeat the refused ones within 0.25 s. So the links never drain.

In 5 s of the jam the nodes sent each other about 35 MB of batches and 25 KB of Raft's messages. Writers got 6,000 `OVERLOADED` and 420 `NOT_LEADER`. Deadlines played almost no part.

The simulated network is harsher than a real one in that it shows no bytes of a message before the last. That is not the cause: its links stayed open during the jam, and `Contact` counts whole messages on real nodes too.

**First attempts.** Two small ones were tried in the simulation, and neither was kept.

| Attempt | Of 400 values, saved in a minute at 1 MB a second | At 3 |
| --- | --- | --- |
| None | 0 | 30 |
| A passed-on batch counts as a sign of life for `Contact` | 12 | 182, with 17 elections; the small write took over 15 s |
| A proxy refuses large batches while an echo has waited 0.1 s | 0 | 6 |
| Both | 11 | 37 |

**Fix.** `Contact` counts no silence while other data pours in from the node, since the heartbeat is queued behind it. That ended the lost leaders, but batches still came late and were sent again.
So a proxy also keeps a window of large batches for each node (`ForwardWindow`), which shrinks once they queue for over 0.2 s.

On three real nodes at 24 Mbit/s, one run each: before, 16 of 400 values were saved in a minute and the small write was not. After, all were saved within 15 s, and the small write in 3.8 s.

**The simulation was wrong in two ways,** and with them the small write still took 27 s. It showed no bytes of a slow message before the last. And `SlowUplink` slowed a long message by every flow that was busy when it began, though
a hundred short refusals are gone in 2 ms. Both are changed, the second also for the fault switch of real nodes. With both changes, the test still fails without the fix.

**Cost.** One small request for each 256 KiB of large batches that a proxy passes on, at most. After a stall of 0.2 s some large batches are told to wait. A leader behind a narrow, busy link is no longer given up as silent, only as slow. Throughput was not measured.

**Test.** `NarrowLinksTest`.
