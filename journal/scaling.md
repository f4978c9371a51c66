# From 48 machines to 228

**Problem.** The target is 1,000 nodes, with a p99 of 100 ms and at most 1.5 times the CPU for each write of 48 nodes. The
simulation counts messages and links, but computing takes no time in it, so only machines can show the cost.
[docs/scaling.md](../docs/scaling.md) has the machines and the tables.

**What ran.** We asked for 249 servers. Fourteen did not start, which left 76 in the smallest zone, so the cluster had 228.
There was no time for 1,000, and it was not run. Neither was a catalog without a majority on these machines, nor load on
1,000,000 partitions. The 48-node and 228-node runs used the same build, on different machines of one kind.

| Target | Seen | Met |
| --- | --- | --- |
| Nothing lost, repeated or out of order | In every run | Yes |
| Tidewell's p99 at most 50 ms | 153 ms or more, on one-core servers | No |
| p99 at most 100 ms with four teams | 78 ms | At 228 |
| CPU for each write within 1.5 times | 69 µs against 41 and 43 | No, already at 228 |
| At most 3 s through the loss of a machine | 1.1 s and 1.5 s | At 48 and 228 |
| The catalog's leader under half a core | 0.30, with its six shards | At 228 |
| Links between nodes do not grow | The counter includes clients: 79 to 90, then 132. After a zone cut, 108 against 220 and 381. | Not shown |
| 1,000,000 partitions created in 10 s | 0.7 s | At 228 |

**Why a write costs more.** A writer sends one message a tick to each district. With writers and districts both in proportion
to the nodes, a district hears from 304 writers instead of 64, for the same changes. To test that, we ran 304 writers against
48 nodes: 51 µs for each write. So it explains about 9 of the 27 µs. The rest is not explained, and no profile was taken. We
suspected slower machines, but 48 of the 228 took 39 and 43 µs as a cluster of their own, on a later build. That leaves the larger
number of gateways in a district, each of which sends to every leader; it is untested. Two later runs on 228, with faults, took
60 and 69 µs.

The writers' share grows with the cluster, so expect 1,000 nodes to cost more again. A tick that lengthens with the number of
districts would trade that CPU for wait. It was not tried.

**A wrong experiment.** The first fault run on 228 destroyed a machine in one zone and then cut off another zone. The longest
wait was 12.1 s, against 2.2 s on 48, where both faults had been in one zone. The two faults together leave one cell with one
node of three, and its shards must wait for the cut to end. With the destroyed machine's own zone cut, the longest wait was
5.1 s. That is still more than twice the 48-node figure. This network delays a machine's first packets to a new peer once it has
over 256 machines, by seconds if many start at once, and we could not separate that from Braid's own failover.

**The audit failed twice.** The first run shared its nodes with a load of 75,000 writes a second. It broke "an idle partition
is never read", which that load would explain, and the 1-second promise, with 8.4 s through HTTP, 4.4 s through Kafka and 1.1 s
through the library. The second ran alone and kept the first check, but broke the 1-second promise in 1,936 of 275,348 checks, all
through HTTP. The record shows the HTTP reader 4.7 s behind as the cluster became healthy after the cut of all power, and under 1 s
nine seconds later. It asks a random node for each page, so it keeps meeting a door that is still cold, on a single core. That
cause is a guess, and it is not fixed.
